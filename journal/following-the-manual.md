# Following the manual as a newcomer

A model-run reader followed the manual before release 0.5.0, using only its pages and what the product prints. No person took part.

## What was tried

- The first trade and the tour worked as written.
- The Python client was installed in a fresh virtual environment, and its example traded.
- Three routers from the release's archive traded on loopback, once as in the trial on one machine and once with `init --out` and TLS. The addresses were changed to 127.0.77.x, to keep clear of other clusters.
- Running routers were backed up with `rsync`. All three folders were then moved aside, and restored from one backup, and later from three. Each restore needed one vouch. After the first, a repeat of a forgotten order was refused. After the second, reconciliation listed exactly the two forgotten fills.
- A lost operator's key was replaced with `rescue.key`.

The steps with `scp` and systemd were not run, and `kill` stood in for `systemctl kill`. Nor was `crossvenue demo`.

## Where the reader stumbled

| Stumble | Change to the manual |
|---|---|
| The bots page's Python snippet was a syntax error as written. Once wrapped, its limit of 0.55 filled nothing. | It is a whole program, with a limit of 0.99. |
| The example bot was given only router 0, which the tour had killed. | It gets all three. |
| The bot's exported variables override `CROSSVENUE_CLUSTER`, so `admin` was then refused. | It runs in another terminal. |
| The bot prints nothing, and looks hung. | The page says so. |
| The backup fails if its parent folder is missing. | It makes the folder. |
| The restore did not say to stop a router, how to copy, or what one with no backup gets. All three routers then asked for a vouch. | Steps 1 and 2 cover these. |
| The trial prints `cannot connect` while routers start. | The page says so. |
| Read alone, the runbook's "Do not" cells were orders to do harm, such as "Run `init`." | Those tables are now sentences. |
| `$ROUTER`, a stuck child, a symbol, "a move" and "first routers" were undefined, and `fee` had no example. | Each is explained where it is used. |

## Left in the product

- Ctrl-C ends `quoter.py` with a traceback.
- The launcher's background jobs that make class archives outlived their stopped routers. They ended by themselves within about a minute.
- `crossvenue book C0 | head` complains that its output could not be written.
