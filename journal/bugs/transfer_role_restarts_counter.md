# The role `transfer` can restart a counter

- **Found by:** An independent tester (a model).
- **Symptom:** By reading: it may not run `DELETECOUNTER`, but an `INCREMENT` with a higher window restarts the total.
- **Cause:** That is how a daily limit works, and the documented recipe runs it under this role.
- **Fix:** None in the code. The role gains nothing by it: it can omit the `INCREMENT`, pass any limit, or transfer the
  amount itself. Requiring `write` for a window would break the recipe. The manual now says that counters do not bind
  this role.
