# An interim HTTP response answered an archive request

- **Found by:** A model that read the code.
- **Symptom:** An unsolicited `100 Continue` was returned as the response, and the connection was reused, so a late
  final response could answer the next request.
- **Cause:** The client read exactly one message for each request.
- **Fix:** It skips up to 16 responses with a 1xx status, and does not reuse a connection that has delivered bytes
  beyond the final one.
- **Cost:** None.
- **Test:** `HttpClientTest.InterimResponseDoesNotAnswerItsRequest`.
