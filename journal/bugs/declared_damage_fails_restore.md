# `restore` failed at a damaged object that was declared absent

- **Found by:** An independent tester (a model).
- **Symptom:** It stopped at the object, instead of beginning the log after it.
- **Cause:** It found gaps only through the listing, which still has the object.
- **Fix:** It also reads the declared ranges.
- **Test:** `DamagedObjectIsTrimmedOnceDeclared`.
