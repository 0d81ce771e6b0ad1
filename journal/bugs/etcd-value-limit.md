# A value above etcd's limit counted as an outage

**Found by** two independent testers (models).

**How it showed.** With a healthy etcd, a scenario with 7,000 `[[faults]]` tables ended with "etcd is
unavailable", and `--continue-from` with 200 shards retried one put for two minutes.

**Cause.** etcd accepts 1.5 MiB in a request. The run's description and the baseline of the shards are single
values, and every error of etcd was taken for an outage.

**Fix.** The etcd store compresses values above 512 KiB, and marks them with a prefix that no stored value had.
A value that still exceeds 1,500 KiB raises a `ConfigurationError` at once, which names the key and the sizes.

**Cost.** An older version cannot read such a value.

**Test.** tests/metadata/test_large_values.py, with a real etcd.
