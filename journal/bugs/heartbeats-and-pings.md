# A stream with heartbeats was closed for not answering pings

**Found by** a model-run tester of the clients.

**How it showed.** The OpenAPI document said that heartbeats come in place of pings. A client that sent nothing was closed with 4408 after 79 s.

**Cause.** The check for silent clients applied to every stream.

**Fix.** A client that asks for heartbeats need not answer. It is still pinged, and once it has answered it must go on, so that a dead client of an ordinary library still loses its place.

**Cost.** One that dies before its first pong keeps its place until TCP gives up or its socket fills.

**Test.** `PingsTest`.
