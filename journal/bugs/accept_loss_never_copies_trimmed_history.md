# After `accept-loss` from one of five disks, the others never copied a trimmed history

- **Found by:** An independent tester (a model).
- **Symptom:** Four replicas stayed unready, and the history had one copy.
- **Cause:** Without a limit, a replica believed a trim only from half of its peers. The undecided prefix then hid the
  rest of the gap.
- **Fix:** One peer's report suffices once every peer has answered. While one is unreachable, the repair goes on after
  the undecided part. A reported trim now also ends where another peer's entries begin.
- **Cost:** None.
- **Tests:** `SingleHolderTest.*`.
