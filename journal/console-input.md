# What a person sees is what is sent

## The problem

A trader types faster than answers come. In a real browser, `/`, `C12`, Enter, `b`, a size, Tab, a limit and Enter bought
the previous contract in five different ways. They had two causes:

- The ticket kept its old contract until something replaced it. Any path on which the search did not finish left it there.
- The ticket was locked while an order waited for its answer, and dropped keys meanwhile. If it unlocked halfway through
  the next order, what was left of the keys made another order.

## Options

| Option | Result |
|---|---|
| A confirmation before each order | A fast typist confirms by habit, and the wrong contract is still in the ticket. |
| Queue the keys, and replay them when the answer comes | The order leaves seconds after Enter, on a book that its sender never saw. |
| Handle Esc, Tab and an empty result one by one | Leaves the cause, and the next way out of the field. |
| **Close the contract at the first key of a search, and never lock the ticket** | Chosen. A slow answer can now only stop an order, with a message. |

Enter used to open the first match. That trades `C120` for someone who typed `C12` when `C12` is not listed, so part of a
name now opens nothing. The focus moves at Enter and not at the answer, so the same keys mean the same on any link.

## Lost keys

That left three more ways to the wrong contract: a `/` typed before the page had started, which then opened the first contract by
itself; a search typed while a dialog was sending; and one typed in the reference. The rule had covered slow answers, but not a key
that never arrived. What follows such a key is still a valid order, for whatever is open.

| Option | Result |
|---|---|
| Ask by name unless the contract was just chosen | Asks before most orders. And `b5000`, Tab, `0.99`, Enter itself tabs to a dialog's confirming button and presses it. |
| Only close the contract at a lost key | The remaining keys still act: `/A200` and Enter, without its slash, amends the selected order. |
| **One listener sees every key first. A key has its effect, or closes the contract and stops the keyboard** | Chosen. A new field or dialog is covered without knowing of the rule. A mistyped key costs a new search. |

A native drop-down list takes keys that the page never hears of, so the ticket's lists use `appearance: base-select`. A browser
without it keeps that gap while a list is open. Free-text fields take any key, so Enter in them moves to the button and sends nothing.

## A slip should not cost the ticket

The rule above made every slip cost a new search. In a trial of 0.4.0, a third of the clicks on a live book were refused, and each closed the contract. So did
every mistyped size. The ticket also kept too much: after an order at any price, `b5000` and Enter bought at any price again.

Closing the contract guards against one thing, which is a typist who believes that something else is chosen. So the question was when that can be so.

| Option | Result |
|---|---|
| Never close, and only stop the keyboard | Not built. Esc lifts the stop, and people press it blind, so `C12` without its slash, Esc and an order would trade the old contract. |
| Close when an Enter is ignored | Not built. Esc also leaves the search, so the same keys get through. |
| **Keep the ticket through one lost key, and close at the next** | Chosen. A lost key that chooses (`/`, `B`, `S`, `Y`, `N`, or any in the contracts' panel) closes at once. |

A refused size or limit is no lost key. The field is selected, so the keys of a blind next order replace it and do not lengthen it. That is not enough in the amendment's dialog:
`b5000`, Tab, `0.55`, Enter is refused there too, but the size and limit of the order after that would amend the order. So after a refusal the dialog treats a letter as a lost key.

| Option for the book | Result |
|---|---|
| Hold it for as long as the pointer is over it | Not built. The pointer stays there after each click, so the book would stay old while the trader types. |
| Take the price that was at that point 0.6 s ago | Not built. A quick hand has seen the newer price, and the page cannot tell which was meant. |
| **Hold it until the pointer has rested for 2 s** | Chosen. If a price still moves just before a click, the click sets the side and empties the limit. |

A click that misses a part of the ticket still closes the contract, since a missed *Sell* would leave a buy. The share of refused clicks has not been measured again.

## What a review of that found

A model-run reviewer, which wrote none of the above, typed at a real cluster in Chromium. Four ways to an order that was not meant are now closed, each with a test in `LostKeyTest`.

| Keys | What was sent | Now |
|---|---|---|
| After an order, `C12` and Enter without the slash, then the next order | It traded the old contract. The name had landed in the size, and counted as a slip. | A name entered as the size or limit closes the contract. So does a typo inside a figure, such as `5o0`. |
| After an order, `5000`, Enter, `1`, Enter | 5,000 at any price, since the first Enter had moved the focus to the empty limit | Any price needs a second Enter if a refusal put the focus there. |
| `b9000`, Tab, `1`, Enter, which is over a limit, then `b5001`, Enter | 5,001 at any price, since a refusal gave the limit back | A refusal gives back no limit of any price. |
| A second order while the first has no answer, then Esc and an amendment | The first order was amended, since its answer selected it. | That answer selects nothing. |

[Other ways remain](bugs/blind-keys-in-the-console.md).

The reviewer also compared the edited tests with what they were.

| Test | Verdict |
|---|---|
| `ConsoleTest`, `LaptopTest`, `WhatIsSeenIsSentTest` | As strict. They type again what the ticket no longer keeps. |
| `KeysWhileOrdersFillTest` | As strict. It puts the limit back, so a stray Enter could still send, and it also compares the time in force on the button. |
| `MovedTargetTest` | As strict about orders. A moved price no longer has to stop the keyboard, but must empty a limit that was there. |
| `LostKeyTest` | Looser. Three sequences left its list of lost keys, and digits after a refused amendment now amend, both by design. But its closing check first types `b`, which closes the contract after any stop, so nothing in it showed that a key which chooses closes at once. A new test does. |

## Signing out

Each router's address has its own session storage, and a page cannot clear another's. Visiting every address at sign-out
fails when one router is down. Accepting a stored key only on a reload fails too: Back to a router that is down, followed
by a reload, is a reload. So the key lives in the page, and is stored only as the page is left, with the time. The next
page takes it only if it began to load before that time, which is true only of the page that directly replaces it.
The cost is a new sign-in after the browser discards the tab.
