package io.crossvenue.router.shard.leader;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.Time;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.cancel.Leases;
import io.crossvenue.core.gateway.TokenBucket;
import io.crossvenue.core.ledger.CancelCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.session.SessionEpoch;
import io.crossvenue.core.session.SessionEpochs;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.LastWord;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Notice.Briefing.AgedLease;
import io.crossvenue.router.shard.reads.SharedConfirmations;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * A leader's watch over its shard's leases. The log holds that a lease began, changed its length or lapsed. Most renewals
 * stay in this memory, so a new leader gives a lease its whole length again, less the silence that earlier leaders have logged.
 */
public final class LeaseKeeper {
    /** A new leader adds this to each lease, for the fronts to find it. */
    static final long TAKEOVER_NS = 500 * Time.MILLIS;

    /** How many leases a trader may begin, or give a new length, in a second. Only those are logged. */
    static final int LOGGED_PER_SEC = 200;

    /** A renewal's date may be uncertain by this much, which leaves time to act on a lapse within a second. */
    private static final long DOUBT_MAX_NS = 500 * Time.MILLIS;

    /** A shorter lease's next renewal comes so soon that a new leader can wait for it. */
    private static final long LONG_NS = 20_000 * Time.MILLIS;

    private final RouterContext context;
    private final LeaderTerm term;
    private final Ledger committed;
    private final SharedConfirmations confirmations;
    private final BooleanSupplier takesCalls;
    private final ServedTime served;
    private final Map<Lease.Id, Renewal> renewals = new LinkedHashMap<>();
    private final Map<String, TokenBucket> logged = new HashMap<>();
    private boolean reconsidering;

    /** The served time through which the silence of inherited leases is logged. */
    private long silenceLoggedNs = TAKEOVER_NS;

    private record Renewal(Timer timer, ChangeDate date) {}

    /** It began at a real time, and is due at a served time. So much of the stalls since then has not been counted. */
    private record Timer(long beganNs, long lengthNs, long dueNs, long forgivenNs) {
        /**
         * A bot renews four times in a lease, so it can spare a quarter for a stall. Only the longest stall is forgiven the
         * rest, or a dead bot would keep its orders for their sum. Time is always left to read the renewals that waited.
         */
        Timer afterStall(long stoodStillNs, long realNowNs, long servedNowNs) {
            long missedNs = Math.max(0, Math.min(stoodStillNs, realNowNs - beganNs));
            long longestNs = Math.max(forgivenNs, missedNs + ServedTime.GAP_MAX_NS - lengthNs / 4);
            long spareNs = dueNs - servedNowNs - ServedTime.GAP_MAX_NS;
            long countedNs = Math.max(0, Math.min(missedNs - (longestNs - forgivenNs), spareNs));
            return new Timer(beganNs, lengthNs, dueNs - countedNs, longestNs);
        }

        /** A new leader's own timer may be due later than a renewal's, which is the newer sign of life. */
        Timer orLater(Timer other) {
            Timer last = dueNs >= other.dueNs ? this : other;
            return new Timer(Math.max(beganNs, other.beganNs), lengthNs, last.dueNs, last.forgivenNs);
        }

        boolean inDoubt(long realNowNs) {
            return realNowNs - beganNs > lengthNs;
        }
    }

    public LeaseKeeper(
            RouterContext context,
            LeaderTerm term,
            Ledger committed,
            SharedConfirmations confirmations,
            BooleanSupplier takesCalls) {
        this.context = context;
        this.term = term;
        this.committed = committed;
        this.confirmations = confirmations;
        this.takesCalls = takesCalls;
        served = new ServedTime(term::nowNs);
    }

    public void start(CallHandlers handlers) {
        handlers.on(Call.RenewLease.class, (caller, call) -> renew(caller, call.lease()));
        handlers.on(Call.ProlongLease.class, (caller, call) -> prolong(caller, call.lease()));
        // The last leader may have had a renewal at any time until now, so no older one may change a length.
        ChangeDate unknown = new ChangeDate(0, term.wallMicros(), 0, 0);
        for (Lease lease : leases().all()) {
            long lengthNs = lease.ttlMillis() * Time.MILLIS;
            long aliveNs = term.nowNs() - sinceLoggedRenewalNs(lease.id(), term.wallMicros());
            Leases.Silence silence = leases().silenceOf(lease.id());
            long leftNs = Math.max(0, lengthNs - (silence == null ? 0 : silence.micros() * 1_000));
            Timer rest = new Timer(aliveNs, lengthNs, served.nowNs() + leftNs + TAKEOVER_NS, 0);
            renewals.put(lease.id(), new Renewal(rest, unknown));
        }
        term.leader.propose(new CancelCommand.InheritLeases());
        term.holdWhile(this::botMayBeDead);
        look();
    }

    /** The live leases. Each age leaves it as long on another shard as it has here. */
    public List<AgedLease> withAges() {
        return leases().all().stream()
                .map(lease -> {
                    Timer timer = Objects.requireNonNull(renewals.get(lease.id())).timer;
                    return new AgedLease(lease, Math.max(0, timer.lengthNs - (timer.dueNs - served.nowNs())));
                })
                .toList();
    }

    /** A new shard begins each of these that it lacks, so that no bot has to renew before it can trade there. */
    public void adopt(List<AgedLease> elsewhere) {
        for (AgedLease aged : elsewhere) {
            Lease lease = aged.lease();
            if (leases().get(lease.id()) == null) {
                term.leader.propose(new CancelCommand.PutLease(lease));
                keep(lease.id(), new Renewal(adoptedTimer(lease, aged.ageNs()), ChangeDate.NONE));
            } else {
                extendIfLive(lease.id(), own -> adoptedTimer(own, aged.ageNs()));
            }
        }
    }

    /** All of that age counts, though it may be from before this term. */
    private Timer adoptedTimer(Lease lease, long ageNs) {
        long lengthNs = lease.ttlMillis() * Time.MILLIS;
        return new Timer(term.nowNs() - ageNs, lengthNs, served.nowNs() + lengthNs - ageNs, 0);
    }

    /** An outage can put off a lapse, but it is no sign of life. */
    private boolean botMayBeDead(Order order) {
        String name = order.terms().options().lease();
        Renewal last =
                name.isEmpty() ? null : renewals.get(new Lease.Id(order.key().trader(), name));
        return last != null
                && last.timer.inDoubt(term.nowNs())
                && (term.wallMicros() - order.createdAtMicros()) * 1_000 > last.timer.lengthNs;
    }

    /** The steps grow, so that a long lease costs few entries. A leader that fails leaves a fifth of its time uncounted at most. */
    private void logSilence(long servedNs) {
        if (servedNs - silenceLoggedNs >= servedNs / 5) {
            term.leader.propose(new CancelCommand.LengthenSilences((servedNs - silenceLoggedNs) / 1_000));
            silenceLoggedNs = servedNs;
        }
    }

    /** A leader logs a lease's first renewal. It also logs every other one of a long lease, so that a short failover holds no order. */
    private void logNowAndThen(Lease.Id id, Timer timer) {
        long micros = term.wallMicros() - Math.max(0, term.nowNs() - timer.beganNs) / 1_000;
        if (leases().silenceOf(id) != null
                || (timer.lengthNs >= LONG_NS && sinceLoggedRenewalNs(id, micros) > timer.lengthNs / 3)) {
            term.leader.propose(new CancelCommand.NoteRenewal(new Leases.Renewal(id, micros)));
        }
    }

    /** One in the future is from clocks that have since been set back, and proves no more than one as far in the past. */
    private long sinceLoggedRenewalNs(Lease.Id id, long atMicros) {
        return Math.abs(atMicros - leases().renewedMicros(id)) * 1_000;
    }

    private void renew(Caller caller, Lease lease) {
        LastWord lastWord = context.lastWord(caller);
        lastWord.checkAge();
        SessionEpoch epoch = lastWord.timing().epoch();
        if (epoch != null && term.leader.ahead().epochs().isTakenOver(epoch)) {
            throw SessionEpochs.takenOver();
        }
        Timer timer = timer(lease, lastWord);
        Renewal last = renewals.get(lease.id());
        if (last != null && last.timer.dueNs <= served.nowNs()) {
            lapse(lease.id());
        }
        boolean unchanged = lease.equals(leases().get(lease.id()));
        if (!unchanged) {
            lastWord.checkRenewal(last == null ? ChangeDate.NONE : last.date);
            requireRate(lease.id().trader());
            term.leader.propose(new CancelCommand.PutLease(lease));
        }
        if (!unchanged || last == null) {
            keep(lease.id(), new Renewal(timer, lastWord.date()));
        } else {
            boolean newer =
                    timer.dueNs >= last.timer.dueNs || lastWord.date().latestMicros() > last.date.latestMicros();
            keep(lease.id(), new Renewal(timer.orLater(last.timer), newer ? lastWord.date() : last.date));
        }
        Notice saved = new Notice.Saved(caller.id());
        if (unchanged && nextLeaderWouldGiveAllOf(lease)) {
            confirmations.whenConfirmed(() -> caller.tell(saved));
        } else {
            term.tellWhenCommitted(caller, saved);
        }
    }

    private boolean nextLeaderWouldGiveAllOf(Lease lease) {
        Leases saved = committed.cancels().leases();
        return lease.equals(saved.get(lease.id()))
                && saved.silenceOf(lease.id()) == null
                && saved.renewedMicros(lease.id()) == leases().renewedMicros(lease.id());
    }

    /** The key may have been revoked on a shard that is down, so it can neither begin a lease nor change its length. */
    private void prolong(Caller caller, Lease.Id id) {
        extendIfLive(id, lease -> timer(lease, context.lastWord(caller)));
        caller.tell(new Notice.Saved(caller.id()));
    }

    private void extendIfLive(Lease.Id id, Function<Lease, Timer> restart) {
        Lease lease = leases().get(id);
        Renewal last = renewals.get(id);
        if (lease != null && last != null && last.timer.dueNs > served.nowNs()) {
            keep(id, new Renewal(restart.apply(lease).orLater(last.timer), last.date));
        }
    }

    private void keep(Lease.Id id, Renewal renewal) {
        Renewal last = renewals.put(id, renewal);
        logNowAndThen(id, renewal.timer);
        // Its orders may have let a better price go by. Many bots renew at once, and share one look.
        if (last != null && last.timer.inDoubt(term.nowNs()) && !reconsidering) {
            reconsidering = true;
            term.after(TAKEOVER_NS, () -> {
                reconsidering = false;
                term.leader.reconsider();
            });
        }
    }

    private void requireRate(String trader) {
        TokenBucket bucket =
                logged.computeIfAbsent(trader, name -> new TokenBucket(LOGGED_PER_SEC, 1, 1, term.nowNs()));
        if (!bucket.has(0, term.nowNs())) {
            throw new Refusal(
                    RefusalCode.TOO_FAST,
                    "a trader may begin a lease, or change its ttlMs, at most " + LOGGED_PER_SEC + " times a second");
        }
        bucket.take();
    }

    private void look() {
        term.after(ServedTime.PROOF_EVERY_NS, this::look);
        if (!renewals.isEmpty()) {
            term.whenConfirmed(this::lapseOverdue);
        }
    }

    private void lapseOverdue() {
        if (takesCalls.getAsBoolean()) {
            long stoodStillNs = served.proved();
            long nowNs = served.nowNs();
            if (stoodStillNs > 0) {
                renewals.replaceAll(
                        (id, last) -> new Renewal(last.timer.afterStall(stoodStillNs, term.nowNs(), nowNs), last.date));
            }
            renewals.entrySet().stream()
                    .filter(each -> each.getValue().timer.dueNs <= nowNs)
                    .map(Map.Entry::getKey)
                    .toList()
                    .forEach(this::lapse);
            logSilence(nowNs);
        }
    }

    private void lapse(Lease.Id id) {
        renewals.remove(id);
        term.hurry();
        term.leader.propose(new CancelCommand.LapseLease(id));
    }

    /**
     * A renewal counts from when it was sent, since its bot may have died while it was held up. If that time is in doubt, it is
     * refused. A live lease still runs from the earliest that it can be, because a busy router can date no renewal better.
     */
    private Timer timer(Lease lease, LastWord lastWord) {
        long nowMicros = lastWord.nowMicros() - LastWord.TOLERANCE_MICROS;
        long ageMaxNs = (nowMicros - lastWord.timing().wantedAtMicros()) * 1_000;
        Timer latest = timerOfAge(lease, (nowMicros - lastWord.date().latestMicros()) * 1_000);
        if (latest.dueNs <= served.nowNs() || latest.dueNs - timerOfAge(lease, ageMaxNs).dueNs > DOUBT_MAX_NS) {
            extendIfLive(lease.id(), live -> timerOfAge(live, ageMaxNs));
            throw new Refusal(
                    RefusalCode.HELD_UP, "the renewal was held up, and may be too old to count; send another");
        }
        return latest;
    }

    private Timer timerOfAge(Lease lease, long ageNs) {
        long lengthNs = lease.ttlMillis() * Time.MILLIS;
        return new Timer(term.nowNs() - ageNs, lengthNs, served.before(ageNs) + lengthNs, 0);
    }

    private Leases leases() {
        return term.leader.ahead().cancels().leases();
    }
}
