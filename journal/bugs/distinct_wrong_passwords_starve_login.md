# Distinct wrong passwords starved a login

- **Found by:** A tester model, on bdd580a.
- **Symptom:** After 600 clients had each sent another wrong password and closed, a correct login got no reply in 10 s.
- **Cause:** One user's distinct passwords were hashed first in, first out, also for clients that had closed.
- **Fix:** The attempts of closed clients share one turn; they are not dropped, because a half-close looks the same. The
  others are served in rounds with an equal share for each IP address. The login now took 0.5 s. Clients that stay
  connected from the real client's own address cannot be told from it, and still delay it by one hash for each distinct
  password.
- **Cost:** None measured.
- **Test:** `LoginIsolationTest.ClosedClientsShareOneTurnAndAreStillAnswered` and
  `WrongPasswordsOfAnotherHostDelayALoginByOneHash`.
