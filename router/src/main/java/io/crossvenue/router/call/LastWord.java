package io.crossvenue.router.call;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.CancelAllBars;
import io.crossvenue.core.cancel.EngineTime;
import io.crossvenue.core.cancel.RuledOutNames;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskRows;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.session.SessionEpoch;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps a change that was held up from taking effect after a later one. A leader asks it after any wait, once it knows
 * that the change is no repeat, and just before proposing. Each check throws a {@link Refusal}.
 *
 * @param nowMicros by the cluster's clock, as the dates are
 */
public record LastWord(Timing timing, long nowMicros) {
    /** Two routers' readings of the cluster's clock differ by less, even while they hear different clocks. */
    public static final long TOLERANCE_MICROS = 150_000;
    /** Two dates usually err by less between them. A kernel notes a packet's arrival only to its own tick. */
    public static final long RESOLUTION_MICROS = 10_000;
    /** A change of this age loses the benefit of the doubt. */
    static final long HELD_MICROS = 250_000;

    /** The clock that dates the copy of a FIX order may be this far off. */
    private static final long ENGINE_ERROR_MICROS = 120_000_000;

    /** Where a change that is already saved stands to this one. */
    private enum Saved {
        EARLIER,
        PERHAPS_LATER,
        LATER,
        /** By more than any clock can err. */
        SURELY_LATER
    }

    /** To be stored with the change. A router whose clock runs ahead must not get to overtake what follows. */
    public ChangeDate date() {
        return timing.date().noLaterThan(nowMicros);
    }

    /** For a change that its target's state decides, and that nothing overtakes. */
    public void checkAge() {
        timing.requireInTime(nowMicros);
    }

    public void checkAmendment(Order order) {
        // A repeated batch has a new date, so only its ids show that a later part of it is already saved.
        Set<String> later = Set.copyOf(timing.laterAmendIds());
        boolean followed = !later.isEmpty()
                && (later.stream().anyMatch(order.trimmed()::hasSpent)
                        || order.amendments().stream().anyMatch(saved -> later.contains(saved.id())));
        refuseIfOvertaken(followed ? Saved.SURELY_LATER : compare(order.amendedAt()), "amendment of this order");
        checkAge();
    }

    public void checkRenewal(ChangeDate lastRenewal) {
        refuseIfOvertaken(compare(lastRenewal), "renewal of this lease");
    }

    /**
     * A submit gets no benefit of the doubt against a cancel-all, since a cancel passes the submits that queue at a leader.
     * So it is kept out even if it is dated a little later. That costs a submit which follows the cancel's answer nothing,
     * because the answer waits until both dates' errors are past.
     */
    public void checkSubmit(CancelAllBars bars, OrderKey key, Terms terms) {
        ChangeDate own = timing.date();
        SessionEpoch epoch = timing.epoch();
        FixOrigin message = terms.options().fix();
        if (!own.equals(ChangeDate.NONE)) {
            // A copy's date and place are those of its second journey, so its engine's own clock has a say too.
            boolean cancelled = epoch != null
                    && timing.firstSentMicros() != 0
                    && bars.cancelledSince(
                            EngineTime.of(
                                    epoch.session().senderCompId(),
                                    timing.firstSentMicros(),
                                    message == null ? null : message.number()),
                            key,
                            terms);
            Saved latest = cancelled ? Saved.SURELY_LATER : Saved.EARLIER;
            for (ChangeDate cancel : bars.datesFrom(own.earliestMicros() - TOLERANCE_MICROS, key, terms)) {
                latest = Collections.max(List.of(latest, compareStrictly(cancel)));
            }
            refuseIfOvertaken(latest, "cancel of all such orders");
            long forgottenMicros =
                    Math.min(bars.forgottenThroughMicros(key.trader()), nowMicros - CancelAllBars.KEPT_MICROS);
            if (timing.firstSentMicros() != 0 && own.earliestMicros() < forgottenMicros + ENGINE_ERROR_MICROS) {
                throw new Refusal(
                        Kind.OVERTAKEN,
                        "the order was first sent over 3 minutes ago, and a cancel of all such orders may have followed it; send a new one");
            }
        }
        checkAge();
    }

    /** For a new order's id, or an amendment's. */
    public void checkName(RuledOutNames ruledOut, OrderKey name) {
        long micros = ruledOut.barredThroughMicros(name, timing.epoch(), timing.mayRepeat());
        if (micros == RuledOutNames.ANY_DATE) {
            throw new Refusal(
                    Kind.OVERTAKEN,
                    "another of your SenderCompIDs has been told that no order has this ClOrdID; use a new one");
        } else if (micros != 0) {
            refuseIfOvertaken(compareStrictly(ChangeDate.at(micros)), "answer that no order has this id");
        }
    }

    private Saved compareStrictly(ChangeDate saved) {
        ChangeDate own = timing.date();
        boolean inKnownOrder = own.sharesSourceWith(saved) && (own.isNumbered() || !timing.statesDecision());
        // Two stated decisions are by one client's clock, and so are exact.
        long errorMicros = timing.statesDecision() && saved.source() < 0
                ? 0
                : timing.firstSentMicros() == 0 ? RESOLUTION_MICROS : TOLERANCE_MICROS;
        boolean close = saved.latestMicros() + errorMicros >= own.earliestMicros()
                && saved.latestMicros() <= nowMicros + TOLERANCE_MICROS;
        Saved usual = compare(saved);
        return usual == Saved.EARLIER && close && !inKnownOrder ? Saved.PERHAPS_LATER : usual;
    }

    /**
     * Whether the log must hold this refusal of an amendment, since a copy could fare better with a new date or when there is
     * room again. A FIX replay brings such a copy if the refusal could not be saved with its session, perhaps after later ones.
     */
    public boolean bindsEveryCopy(Refusal refusal) {
        return refusal.kind() == Kind.OVERTAKEN
                || (refusal.kind() == Kind.CONFLICT
                        && (refusal.code() != RefusalCode.BELOW_FILLED || timing.epoch() != null))
                || (refusal.kind() == Kind.NOT_ALLOWED && timing.epoch() != null);
    }

    /** For what keeps no dates of its own, but is known to have changed at about this time. It gives way only if it was held up. */
    public void checkUnchangedSince(long changedMicros, String what) {
        if (nowMicros - timing.date().earliestMicros() > HELD_MICROS) {
            refuseIfOvertaken(compare(ChangeDate.at(changedMicros)), what);
        }
    }

    /** A kill or a revocation has no age limit, and is saved if there is any doubt. */
    public void checkDeskChange(Desk desk, DeskChange change) {
        boolean stop = DeskRows.onlyStops(change);
        Predicate<DeskChange> undone = DeskRows.undoneBy(change);
        Saved latest = desk.history().stream()
                .map(revision -> compare(revision, undone))
                .max(Comparator.naturalOrder())
                .orElse(Saved.EARLIER);
        if (!stop || latest != Saved.PERHAPS_LATER) {
            refuseIfOvertaken(latest, "change to the same setting");
        }
        if (!stop) {
            checkSeen(desk, undone);
            checkAge();
        }
    }

    private void checkSeen(Desk desk, Predicate<DeskChange> undone) {
        if (timing.seenRevision() == 0) {
            return;
        }
        for (Revision unseen : desk.past().after(timing.seenRevision())) {
            if (!unseen.date().isOfSameRequestAs(timing.date()) && undone.test(unseen.change())) {
                throw new Refusal(
                        Kind.OVERTAKEN,
                        unseen.by() + " changed this in revision " + unseen.number() + ", after you saw revision "
                                + timing.seenRevision() + "; look again");
            }
        }
    }

    /** A revision that is about other rows counts as earlier. */
    private Saved compare(Revision revision, Predicate<DeskChange> undone) {
        Saved saved = compare(revision.dated());
        DeskChange change = revision.change();
        if (saved == Saved.EARLIER || undone.test(change) || undone.test(DeskRows.confirmedBy(change, true))) {
            return saved;
        }
        return undone.test(DeskRows.confirmedBy(change, false)) ? Saved.PERHAPS_LATER : Saved.EARLIER;
    }

    private Saved compare(ChangeDate saved) {
        ChangeDate own = timing.date();
        if (own.sharesSourceWith(saved)) {
            return saved.sequence() > own.sequence() ? Saved.SURELY_LATER : Saved.EARLIER;
        }
        // A date in the future is from clocks that have since been set back. It would refuse everything until then.
        if (own.equals(ChangeDate.NONE) || saved.latestMicros() > nowMicros + TOLERANCE_MICROS) {
            return Saved.EARLIER;
        }
        long gapMicros = saved.earliestMicros() - own.latestMicros();
        if (gapMicros > RESOLUTION_MICROS) {
            return gapMicros > TOLERANCE_MICROS ? Saved.SURELY_LATER : Saved.LATER;
        }
        boolean suspect = !timing.fixed() && nowMicros - own.earliestMicros() > HELD_MICROS;
        return saved.latestMicros() - own.earliestMicros() > (suspect ? -RESOLUTION_MICROS : RESOLUTION_MICROS)
                ? Saved.PERHAPS_LATER
                : Saved.EARLIER;
    }

    /** The refusal is final only if the change cannot have been the last word, or if a repeat would fare no better. */
    private void refuseIfOvertaken(Saved saved, String what) {
        if (saved == Saved.PERHAPS_LATER && timing.fixed()) {
            throw new Refusal(
                    Kind.OVERTAKEN,
                    "the router cannot tell which came first, so another " + what + " may have overtaken it");
        } else if (saved == Saved.SURELY_LATER || (saved == Saved.LATER && timing.fixed())) {
            throw new Refusal(Kind.OVERTAKEN, "the request was held up, and a later " + what + " has overtaken it");
        } else if (saved != Saved.EARLIER) {
            throw new Refusal(
                    RefusalCode.HELD_UP,
                    "the request was held up, and another " + what
                            + " may have overtaken it; send it again only if it is still wanted");
        }
    }
}
