# With one shard down, Python kept returning to frozen routers

**Found by** a model-run tester of the clients.

**How it showed.** A bot on a sound shard had half of its submits end as `never-entered`, and its cancels took up to 14 s.

**Cause.** The client left any router that did not serve every shard. None did, so it went round them all, and stayed longest at the silent ones.

**Fix.** When its router does not serve, it asks all the others at once, and takes the best. While none serves, calls and streams skip those that gave no answer. The command line's streams skip them too.

**Cost.** While none serves, each client asks every router for its status every few seconds.

**Test.** `python/tests/test_failing_routers.py`.
