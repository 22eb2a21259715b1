# A removed user kept access

Found by a tester model. Removing the last user made its open connections `admin`, and a blocked `LOG.READ` returned
entries after its user's removal.

**Cause.** Authorization passed whenever there were no users, and a read was authorized only when it arrived.

**Fix.** A revoked user is refused first. A `LOG.READ` is authorized again when its tail commits and at each reload. A
reload refuses to remove the last user; that now takes a restart.

**Tests.** `RevocationTest`, `test_reload_refuses_to_remove_the_last_user`.
