# A false `state_machine.compatible_programs` changes writes that no execution hash covers (open)

- **Found by:** A model, by reading.
- **Symptom:** After a crash, a debit that had got `insufficient_funds` was replayed as `ok`.
- **Cause:** The log has commands, and the hash of a write's effect is stored only later.
- **Why it stays:** Take two old programs with one declaration each. The first treats that debit as the new program does, and the second
  does not. The replica has the same command, an opaque fingerprint and no hash in both cases, and lacks the old code. It must execute the
  first, as in every rolling upgrade, and refuse the second. Nor can the hash be stored before the reply, since followers vote before they execute.
- **Tests:** `DeclarationMustListBothPrograms` and `KnownIssueFalseDeclarationChangesAWriteWithoutAnExecutionHash` need opposite answers.
  So do `OnlyForkIsNotFollowedToAnotherLog` and `OnlyForkIsFollowedOnceDeclared`, for `declare-archive --own`.
