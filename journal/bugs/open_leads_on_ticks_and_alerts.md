# Two open bugs of `expire-holds` and alerts

A second reader (a model) found them. No fix was tried, and neither has a test.

| Bug | Cause | Possible fix |
|---|---|---|
| `expire-holds` released a hold with `EXPIRESAT 20835`, in days | It takes every tick for Unix seconds | Refuse a tick that predates its hold's commit by decades |
| `CidrelNoRedundancy` mixes two logs of one generation | The rule compares only generations | Export the `log_id`, and compare it |
