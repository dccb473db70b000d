# Fractions stayed unbooked after a venue's `sizeStep` was raised

**Found by** the simulator, in a draw that was then dropped.

**How it showed.** A resting child filled 7.5 after the step went from 0.01 to 1, and its order showed 0. The bust of an earlier fill of 7.5 was not booked either, although the new step may then be true.

**Cause.** Every report was vetted by the desk's present step. That guards against an adapter with the wrong unit, but the step can change while children and their fills remain.

**Fix.** A size is impossible only if it is finer than its adapter can report. One that is only off the desk's step is booked once an answer to a query, or the list of corrections, confirms it. The venue is still quarantined, and the alert names `sizeStep`.

**Cost.** Such a bust quarantines a venue whose new step is true, until an operator lifts that.

**Test.** `RaisedSizeStepTest`.
