# Three open bugs of `expire-holds`, errors and alerts

A second reader (a model) found them. No fix was tried, and none has a test.

| Bug | Cause | Possible fix |
|---|---|---|
| `expire-holds` released a hold with `EXPIRESAT 20835`, in days | It takes every tick for Unix seconds | Refuse a tick that predates its hold's commit by decades |
| `ERR unknown command 'AUTH bob PASSWORD'`, and the error for `--password PASSWORD` | Both quote their whole input | Quote only the first word |
| `CidrelNoRedundancy` mixes two logs of one generation | The rule compares only generations | Export the `log_id`, and compare it |
