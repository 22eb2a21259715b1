# History issues that stay open

These were analyzed by reading. No fix was built, and no second reader has checked the arguments.

| Issue | Why it stays |
|---|---|
| A corrupt block is unnoticed while the disks with the intact copies are replaced | A replacement verifies each block that it copies, and asks another peer after damage. So replacing one disk at a time keeps an intact copy while any other disk has one. The loss needs damage on all others, and the disk is wiped before the product sees a command |
| A majority lacks a range, and its last copy is an orphan without a proof | An abandoned and a committed orphan have the same files if no hash of the position remains. Serving the first would be a wrong answer. The file stays on the disk |
| The same, with the last copy on an unreachable replica | `TIMEOUT` is the right answer until it returns |
| An archive moves, and the copy has damaged objects | A replica compares the objects of its stored entries again. For trimmed ones it has no intact copy, and a download of the whole archive would delay each start by hours. `verify --archive-of` finds them while the old archive exists |
| A new replica creates an unmounted `archive_dir` while the only peers that have used it are unreachable | It has the same answers as in a cluster whose archive is new and whose minority is down, which must archive |
