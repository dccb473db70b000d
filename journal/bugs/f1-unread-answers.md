# Clients that read nothing killed a router

**Found by** a model-run tester (a first pass over all parts).

**How it showed.** 600 connections with no key each pipelined 12,000 requests and read nothing. A router with a heap of 512 MB ran out of it.

**Cause.** Vert.x decodes all of each read, and a request takes many times the room of its bytes. Nothing bounded the answers that waited for their sockets either.

**Fix.** Input waits as bytes in `UnreadInput`, and is decoded 1 KiB at a time, once the last answer is in the socket. Reading stops at a few KiB without a key. Unread input and answers are charged to budgets that follow from the heap. By reading, two more things could grow with the connections, so large bodies are charged too, and a head may have about 100 lines.

**Cost.** A socket is read 8 KiB at a time, where it was 64. A client has 20 s for each MiB of an answer. The effect on latency was not measured.

**Test.** `PipeliningTest.aClientThatReadsNothingIsNotReadEither`, and the tests after it.
