# `config check` accepted mistyped list elements

**Found by** an independent tester of the operator's tools. Two addresses in one element of `client_limits.exempt` exempted nobody. An element of `blocked_keys_files` that was
only a comment passed every check, and stopped the first node that `apply` restarted.

**Cause.** Validation checked the elements of `trusted_proxies` only, and the file checks take an empty path for an unset field.

**Fix.** One function validates the elements of those lists, of `roots_files` and of `external_lock.endpoints`. The forms of an endpoint are those of etcd's client source.

**Test.** Six cases of `TestMistakesNameLineAndField`; without the fix, `init` accepted the first.
