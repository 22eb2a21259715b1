# A crash left a replica's own segment unlisted

- **Found by:** A tester model, on the list of untagged segments.
- **Symptom:** `verify` and `restore` refused a sound directory after a kill.
- **Cause:** The segment was published before `identity.segments` listed it.
- **Fix:** Every writer finishes such a segment under a temporary name, lists it, and then publishes it.
- **Cost:** One more rename and directory flush for such a segment.
- **Test:** `UntaggedSegmentIsListedBeforeItIsPublished` fails without the fix. It covers the writer, and not its
  callers: two attempts at a test with a real kill never reached the write of the list.
