package io.crossvenue.core.cancel;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The leases that have not lapsed on one shard. Only the leader knows when each was last renewed, but it logs some renewals. */
public final class Leases {
    public static final int OF_TRADER_MAX = 100;
    public static final int LEASES_MAX = 10_000;

    /** Each trader may hold so many, however many the others have. */
    public static final int OF_TRADER_MIN = 5;

    private final Map<Lease.Id, Lease> live = new LinkedHashMap<>();

    private final Map<Lease.Id, Renewal> renewals = new LinkedHashMap<>();
    private final Map<Lease.Id, Silence> silences = new LinkedHashMap<>();

    /** Leaders that inherited a lease have served for this long, and none has had a renewal. It is stored. */
    public record Silence(Lease.Id lease, long micros) {}

    /** A lease's bot was alive at this time. It is stored. */
    public record Renewal(Lease.Id lease, long micros) {}

    public Leases(List<Lease> stored, List<Renewal> logged, List<Silence> unheard) {
        stored.forEach(lease -> live.put(lease.id(), lease));
        logged.forEach(this::note);
        unheard.forEach(silence -> silences.put(silence.lease, silence));
    }

    public List<Silence> silences() {
        return List.copyOf(silences.values());
    }

    public @Nullable Silence silenceOf(Lease.Id id) {
        return silences.get(id);
    }

    /** A new leader has heard from no bot. Returns whether anything has changed. */
    public boolean inherit() {
        int before = silences.size();
        live.keySet().forEach(id -> silences.putIfAbsent(id, new Silence(id, 0)));
        return silences.size() > before;
    }

    /** Returns whether there were any. */
    public boolean lengthenSilences(long byMicros) {
        silences.replaceAll((id, silence) -> new Silence(id, silence.micros + byMicros));
        return !silences.isEmpty();
    }

    public List<Renewal> renewals() {
        return List.copyOf(renewals.values());
    }

    /** The time of its last logged renewal, or 0. */
    public long renewedMicros(Lease.Id id) {
        Renewal last = renewals.get(id);
        return last == null ? 0 : last.micros;
    }

    /** Returns whether its lease is live. */
    public boolean note(Renewal renewal) {
        if (!live.containsKey(renewal.lease)) {
            return false;
        }
        silences.remove(renewal.lease);
        renewals.put(renewal.lease, renewal);
        return true;
    }

    public List<Lease> all() {
        return List.copyOf(live.values());
    }

    public @Nullable Lease get(Lease.Id id) {
        return live.get(id);
    }

    /** Returns whether it is new, or has a new length. Throws a {@link Refusal} if there is no room for a new one. */
    public boolean put(Lease lease) {
        if (!live.containsKey(lease.id())) {
            requireRoom(lease.id().trader());
        }
        return !lease.equals(live.put(lease.id(), lease));
    }

    /** Returns whether it was live. */
    public boolean remove(Lease.Id id) {
        renewals.remove(id);
        return live.remove(id) != null;
    }

    /** Refuses an order that names a lease which is not live. */
    public void requireLive(OrderKey key, Terms terms) {
        String name = terms.options().lease();
        if (!name.isEmpty() && !live.containsKey(new Lease.Id(key.trader(), name))) {
            throw new Refusal(RefusalCode.NO_LEASE, "lease '" + name + "' is unknown, or has lapsed");
        }
    }

    private void requireRoom(String trader) {
        long own =
                live.keySet().stream().filter(id -> id.trader().equals(trader)).count();
        if (own >= OF_TRADER_MAX) {
            throw new Refusal(RefusalCode.TOO_MANY, "a trader may hold at most " + OF_TRADER_MAX + " leases");
        } else if (own >= OF_TRADER_MIN && live.size() >= LEASES_MAX) {
            throw new Refusal(
                    RefusalCode.NO_CAPACITY,
                    "the desk already has " + LEASES_MAX + " leases, so each trader may hold only " + OF_TRADER_MIN);
        }
    }
}
