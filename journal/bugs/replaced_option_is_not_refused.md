# A removed option was not refused if a later one took its index

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** A build replaced the flag `FORCE` by `DRYRUN` of a later execution version. It started, its feed showed `DRYRUN` in a
  committed command, and the retry got `ERR`. By reading, an appended required argument with a later version passed too.
- **Cause:** The check ignored versions, and took a missing keyword for a new name. A required argument of a later version is encoded like
  an option.
- **Fix:** An enabled option must stay enabled. A directory and a checkpoint also record each command's count of required arguments.
- **Limit:** Another keyword with the same type and an enabled version is identical to a new name.
- **Tests:** `RefusesALaterOptionInPlaceOfARemovedOne` and `RefusesAnAppendedRequiredArgument`. Both fail without the fix.
