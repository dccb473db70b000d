package io.crossvenue.venuekalshi.markets;

import io.crossvenue.core.money.FeeSchedule;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Each event's fee as it was last read. It outlasts a feed's connection, so that the next shows its markets at once. */
public final class RecentFees {
    final Map<String, Reading> byEvent = new ConcurrentHashMap<>();

    record Reading(@Nullable FeeSchedule fee, long atMicros) {}
}
