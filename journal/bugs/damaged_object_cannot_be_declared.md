# `declare-archive --absent` refused the positions of a damaged object

- **Found by:** An independent tester (a model).
- **Symptom:** It claimed that the archive served them, and consumers stayed at `ERR`.
- **Cause:** It took each listed object for an intact one.
- **Fix:** It downloads the objects of the range, and accepts damaged ones. A read of a declared position that meets the
  damage gives `TRIMMED`.
- **Cost:** Those downloads.
- **Test:** `DamagedObjectIsTrimmedOnceDeclared`.
