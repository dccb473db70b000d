# Waiting queries hid a healthy venue

**Found by** campaign seed 72200458, with a tight Kalshi venue, and staged by a model-run tester of the known issues.

**How it showed.** A venue with 5 queries a second lost one burst of 80 children. The next buy, of another contract, paid 0.50 with 0.40 on offer there.

**Cause.** No child left while over a second's queries waited, whether or not the venue still lost any.

**Fix.** While queries are backed up, each new child takes a token, and returns it if the venue answers unasked. The bucket holds a second's queries, and refills at a quarter of their rate. So a healthy venue gets every child, and one that goes on losing them gets fewer than its queries can settle.

**What failed.** We first allowed 32 children, and half of the rate. In that seed, whose venue goes on losing children, 111 orders were then paused, and 15 failed the audit as `not-final`. The one that we traced had still not been asked about.

**Cost.** More children reach a venue that is losing them. The seed ends with 30 orders waiting for an operator, in place of 16.

Of seeds 72200301 to 72200500 with that venue, 199 then passed. In 72200493 a share rightly waited for its trader's close to leave, and then did better elsewhere. The price audit does not know that wait, and we gave it no new excuse.

**Test.** `WaitingQueriesTest`.
