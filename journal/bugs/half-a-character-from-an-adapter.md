# Half a character from an adapter halted the routers

**Found by** a model-run tester of the clients and connectors.

**How it showed.** An adapter threw, with an emoji at the 200th character of its text. Each leader in turn exited.

**Cause.** The alert was cut between the two halves of a surrogate pair, and the log cannot encode one half. Any text that an adapter gives could hold one.

**Fix.** Alerts, reasons and the ids in reports and lists spell such a half out, as `U+D83D`, when they are made. A lenient encoder was not used: the leader would then hold another text than its replicas, and two fills' ids could become one.

**Cost.** One pass over each such text.

**Test.** `VenuesTextTest`.
