package io.crossvenue.core.cancel;

import io.crossvenue.core.Fingerprint;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * What is left of some cancel-alls of one trader once their bars have been merged: enough to recognise a repeat. It is stored.
 *
 * @param throughMicros none of them is dated later, and nor is any that was folded before
 * @param fingerprints in rising order
 */
public record FoldedCancels(String trader, long throughMicros, List<Long> fingerprints) {
    static FoldedCancels of(List<CancelAllBars.Bar> bars) {
        return new FoldedCancels(
                bars.get(0).orders().trader(),
                bars.stream().mapToLong(bar -> bar.date().latestMicros()).max().orElseThrow(),
                bars.stream()
                        .flatMap(bar -> bar.name().equals(CancelAllBars.RequestName.NONE)
                                ? Stream.of(ofPlace(bar))
                                : Stream.of(ofPlace(bar), ofName(bar, bar.name().resent())))
                        .sorted()
                        .toList());
    }

    /** The fingerprints that an earlier attempt of this cancel could have left. */
    static List<Long> ofEarlierAttempts(CancelAllBars.Bar bar) {
        return bar.name().resent()
                ? List.of(ofPlace(bar), ofName(bar, true), ofName(bar, false))
                : List.of(ofPlace(bar), ofName(bar, true));
    }

    boolean hasAnyOf(List<Long> wanted) {
        return wanted.stream().anyMatch(each -> Collections.binarySearch(fingerprints, each) >= 0);
    }

    private static long ofPlace(CancelAllBars.Bar bar) {
        return fingerprint(bar.orders(), bar.date().source() + " " + bar.date().sequence());
    }

    private static long ofName(CancelAllBars.Bar bar, boolean resent) {
        return fingerprint(bar.orders(), bar.name().fingerprint() + " " + resent);
    }

    private static long fingerprint(OrderSelection orders, String request) {
        return Fingerprint.of(
                String.join("\1", orders.contract(), String.valueOf(orders.side()), orders.account(), request));
    }
}
