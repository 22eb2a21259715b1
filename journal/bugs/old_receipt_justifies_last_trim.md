# The last copy of an entry could be deleted on a receipt that was an hour old

- **Found by:** The fixing model, by reading.
- **Symptom:** None was seen on processes. An object that was damaged after the first replica's trim stayed damaged,
  although the others had intact copies.
- **Cause:** A receipt's lifetime grew with the retention limit, and covers only the object's trailer.
- **Fix:** A receipt of over 5 s counts only while a voter with a lower index stores the entries. That voter applies the
  same rule later.
- **Cost:** With a limit of 400 MB or more, one read from a peer for each trimmed object, and up to one download by each
  replica if they trim far apart.
- **Test:** `OldReceiptJustifiesNoTrimOfTheLastCopy`.
