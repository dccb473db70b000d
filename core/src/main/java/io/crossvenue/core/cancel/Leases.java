package io.crossvenue.core.cancel;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leases that have not lapsed on one shard. Only the leader knows when each was last renewed, but it logs some renewals. */
public final class Leases {
    public static final int OF_TRADER_MAX = 100;
    public static final int LEASES_MAX = 10_000;

    /** Each trader may hold so many, however many the others have. */
    public static final int OF_TRADER_MIN = 5;

    private final Map<Lease.Id, Entry> live = new LinkedHashMap<>();

    /** Leaders that inherited a lease have served for this long, and none has had a renewal. It is stored. */
    public record Silence(Lease.Id lease, long micros) {}

    /** A lease's bot was alive at this time. It is stored. */
    public record Renewal(Lease.Id lease, long micros) {}

    private record Entry(
            Lease lease,
            @Nullable Renewal renewal,
            @Nullable Silence silence) {
        Entry silentFor(long micros) {
            return new Entry(lease, renewal, new Silence(lease.id(), micros));
        }
    }

    public Leases(List<Lease> stored, List<Renewal> logged, List<Silence> unheard) {
        stored.forEach(lease -> live.put(lease.id(), new Entry(lease, null, null)));
        logged.forEach(this::note);
        unheard.forEach(
                silence -> live.computeIfPresent(silence.lease, (id, entry) -> entry.silentFor(silence.micros)));
    }

    public List<Silence> silences() {
        return live.values().stream()
                .flatMap(entry -> Stream.ofNullable(entry.silence))
                .toList();
    }

    public @Nullable Silence silenceOf(Lease.Id id) {
        Entry entry = live.get(id);
        return entry == null ? null : entry.silence;
    }

    /** A new leader has heard from no bot. Returns whether anything has changed. */
    public boolean inherit() {
        boolean anyHeard = live.values().stream().anyMatch(entry -> entry.silence == null);
        live.replaceAll((id, entry) -> entry.silence == null ? entry.silentFor(0) : entry);
        return anyHeard;
    }

    /** Returns whether there were any. */
    public boolean lengthenSilences(long byMicros) {
        live.replaceAll(
                (id, entry) -> entry.silence == null ? entry : entry.silentFor(entry.silence.micros + byMicros));
        return live.values().stream().anyMatch(entry -> entry.silence != null);
    }

    public List<Renewal> renewals() {
        return live.values().stream()
                .flatMap(entry -> Stream.ofNullable(entry.renewal))
                .toList();
    }

    /** The time of its last logged renewal, or 0. */
    public long renewedMicros(Lease.Id id) {
        Entry entry = live.get(id);
        return entry == null || entry.renewal == null ? 0 : entry.renewal.micros;
    }

    /** Returns whether its lease is live. */
    public boolean note(Renewal renewal) {
        return live.computeIfPresent(renewal.lease, (id, entry) -> new Entry(entry.lease, renewal, null)) != null;
    }

    public List<Lease> all() {
        return live.values().stream().map(Entry::lease).toList();
    }

    public @Nullable Lease get(Lease.Id id) {
        Entry entry = live.get(id);
        return entry == null ? null : entry.lease;
    }

    /** Returns whether it is new, or has a new length. Throws a {@link Refusal} if there is no room for a new one. */
    public boolean put(Lease lease) {
        Entry old = live.get(lease.id());
        if (old == null) {
            requireRoom(lease.id().trader());
            live.put(lease.id(), new Entry(lease, null, null));
            return true;
        }
        live.put(lease.id(), new Entry(lease, old.renewal, old.silence));
        return !lease.equals(old.lease);
    }

    /** Returns whether it was live. */
    public boolean remove(Lease.Id id) {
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
