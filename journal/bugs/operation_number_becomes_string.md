# `CLIENT NUMBERS STRING` also converts an operation number (documentation only)

- **Found by:** A model that read the code.
- **Symptom:** The last element of a transaction's reply becomes a string too, although the manual named only balances
  and amounts.
- **Verdict:** The option converts every integer of the state machine, as in 0.2.0, and no value is lost. Changing the
  type would break programs that work with that release, so docs/commands.md now names the operation number.
