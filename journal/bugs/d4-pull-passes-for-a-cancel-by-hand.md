# A pull passed for a cancel by hand if the leader changed

**Found by** a reading of the code, and then shown on whole routers in virtual time.

**How it showed.** A router was cut off, pulled at once, and died. It still seemed in touch, so the leader took the pull's cancel for a person's, and ended only that order. The lead then changed within a second, and the desk traded on.

**Cause.** The leader looks at the routers again a second later, and stops the desk if one has gone. Only a timer remembered that look.

**Fix.** The leader logs the doubt (`DoubtedCancel`) before it ends the order, and clears it after the look. A new leader that finds one takes the look itself, and must have been in touch with every router since the cancel.

**Cost.** Up to two small commands for each cancel by hand that the leader's own logon cannot vouch for. If the leader dies within a second of such a cancel, the desk stops, as it does for one that is made while a router is down. A handover stops nothing.

**Test.** `CancelByHandTest.soItDoesIfTheLeaderChangesJustAfterItTookThePullForACancelByHand`.
