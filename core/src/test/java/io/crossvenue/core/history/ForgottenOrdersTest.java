package io.crossvenue.core.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.crossvenue.core.ledger.HistoryCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a ledger learns of lost orders from their ids. */
class ForgottenOrdersTest {
    private static final OrderIds IDS = new OrderIds("K7Q2M9XA", 37);
    private static final long LOSS_MICROS = 1_000;

    private final Ledger ledger = new Ledger(IDS, order -> {});

    /** Venues hold these ids, so a later release must read them. */
    @Test
    void anIdKeepsItsForm() {
        long aCenturyOfMicros = 3_155_760_000_000_000L;
        String id = IDS.of(aCenturyOfMicros, new OrderKey("ann", "RAIN", "é-1"));

        assertThat(OrderIds.child(id, 99)).isEqualTo("K7Q311V2MG4OOW00TDP97ZBI-99");
        assertThat(IDS.number(id)).isEqualTo(aCenturyOfMicros);
        assertThat(IDS.number(IDS.of(aCenturyOfMicros))).isEqualTo(aCenturyOfMicros);
        assertThat(IDS.tag(IDS.of(aCenturyOfMicros))).isNegative();
    }

    /** A router with an empty disk is asked for orders before it has learned the identity. */
    @Test
    void anIdCanBeReadWithNoIdentity() {
        assertThatCode(() -> OrderIds.shardOfOrder("", IDS.of(1, key(1)))).doesNotThrowAnyException();
    }

    @Test
    void aMalformedIdHasNoNumber() {
        assertThat(List.of("", "0", "12345678", "0123456789", "a12345678", "-12345678"))
                .allMatch(rest -> IDS.number("K7Q311" + rest) == -1 && IDS.tag("K7Q311" + rest) == -1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 9_999_999, 10_000_000, 999_999_999})
    void aChildsIdHasAtMost32Characters(int place) {
        long aCenturyOfMicros = 3_155_760_000_000_000L;
        String id = IDS.of(aCenturyOfMicros, key(1));
        String child = OrderIds.child(id, place);

        assertThat(child).matches("[0-9A-Z-]{1,32}");
        assertThat(OrderIds.parentOf(child)).isEqualTo(id);
        assertThat(OrderIds.placeOf(child)).isEqualTo(place);
        assertThat(OrderIds.child(IDS.of(aCenturyOfMicros), place)).endsWith("-" + place);
    }

    @Test
    void onlyTheWholeKeyOfANamedOrderIsKnown() {
        lose(1, 1_000);

        assertThat(LongStream.rangeClosed(1, 1_000))
                .allMatch(n -> IDS.of(n, key(n)).equals(ledger.history().forgottenOrder(key(n))));
        assertThat(List.of(
                        key(1_001),
                        new OrderKey("U", "C", "1"),
                        new OrderKey("T", "D", "1"),
                        new OrderKey("TC", "", "1")))
                .allMatch(other -> ledger.history().forgottenOrder(other) == null);
        assertThat(ledger.history().unnamedThroughMicros()).isZero();
        assertThat(ledger.apply(new HistoryCommand.NameForgotten(List.of(IDS.of(1, key(1)))), 2_000))
                .isFalse();
    }

    @Test
    void pastTheBoundTheNewestAreKeptAndTheRestCountAsUnnamed() {
        int last = ForgottenOrders.ORDERS_MAX + 1;
        lose(2, last);
        assertThat(ledger.history().unnamedThroughMicros()).isZero();

        lose(1, 1);

        int oldestKept = last - ForgottenOrders.KEPT_WHEN_FULL + 1;
        assertThat(ledger.history().forgottenOrder(key(last))).isNotNull();
        assertThat(ledger.history().forgottenOrder(key(oldestKept))).isNotNull();
        assertThat(ledger.history().forgottenOrder(key(oldestKept - 1))).isNull();
        assertThat(ledger.history().unnamedThroughMicros()).isEqualTo(LOSS_MICROS);
    }

    @Test
    void anOrderOfAnEarlierReleaseCountsAsUnnamed() {
        lose(1, 1);

        ledger.apply(new HistoryCommand.NameForgotten(List.of(IDS.of(2))), 2_000);

        assertThat(ledger.history().unnamedThroughMicros()).isEqualTo(LOSS_MICROS);
    }

    @Test
    void soDoesALossThatAnEarlierReleaseFound() {
        ledger.apply(new HistoryCommand.HistoryLost(0, 1, "a venue has a child"), LOSS_MICROS);

        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), 2_000);

        assertThat(ledger.history().unnamedThroughMicros()).isEqualTo(LOSS_MICROS);
    }

    /** Its log does not say whether a restore came before its last start. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEarlierReleasesStartStaysInDoubtUntilAnOperatorSpeaksForEveryStart(boolean listsOnlySome) {
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.FROM_0_5), 500);
        ledger.apply(new HistoryCommand.Restarted(1, 0, List.of("A"), true, false, 0, null), LOSS_MICROS);
        ledger.apply(new HistoryCommand.Waive("A", "ops", false), 1_100);
        ledger.apply(new HistoryCommand.Reopened(), 1_200);
        if (listsOnlySome) {
            ledger.apply(new HistoryCommand.Unlisted(null), 1_300);
            ledger.apply(new HistoryCommand.Listed("A", 1_300), 1_300);
        }
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), 2_000);

        assertThat(ledger.history().onlyWaiverLeavesDoubtSince(0)).isFalse();
        ledger.apply(new HistoryCommand.Waive("A", "ops", true), 3_000);
        assertThat(ledger.history().mayLackOrdersSince(0)).isTrue();

        ledger.apply(new HistoryCommand.NoEarlierRestore("ops"), 3_000);
        assertThat(ledger.history().mayLackOrdersSince(0)).isFalse();
    }

    @Test
    void aSecondReplicasWarningOfTheSameStartIsNoNewStart() {
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), 500);
        start(1, "everything after 4:70 is missing");
        start(2, "everything after 4:70 is missing");
        ledger.apply(new HistoryCommand.Waive("A", "ops", true), 2_500);
        assertThat(ledger.history().unnamedThroughMicros()).isZero();

        start(3, "everything after 9:75 is missing");
        assertThat(ledger.history().restart().awaited()).containsExactly("A");
    }

    private void start(long serial, String warning) {
        long doubtMicros = ledger.history().unnamedThroughMicros();
        ledger.apply(
                new HistoryCommand.Restarted(serial, 0, List.of("A"), true, false, doubtMicros, warning),
                serial * 1_000);
    }

    private void lose(long first, long last) {
        ledger.apply(new HistoryCommand.HistoryLost(0, last, "a venue has a child"), LOSS_MICROS);
        for (long from = first; from <= last; from += 20_000) {
            List<String> ids = LongStream.rangeClosed(from, Math.min(last, from + 19_999))
                    .mapToObj(n -> IDS.of(n, key(n)))
                    .toList();
            ledger.apply(new HistoryCommand.NameForgotten(ids), LOSS_MICROS);
        }
    }

    private static OrderKey key(long n) {
        return new OrderKey("T", "C", Long.toString(n));
    }
}
