package io.crossvenue.core.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.order.Order;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A table patches its rows, hash and sums. Each must come out as if it had been worked out whole. */
class PositionRowsTest {
    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void patchedRowsAreThoseThatAreEncodedWhole(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int upgradeAt = seed % 2 == 0 ? 0 : 1 + random.nextInt(30);
        Books books = new Books(LedgerRules.FROM_0_5);
        List<Order> resting = new ArrayList<>();
        for (int step = 0; step < 80; step++) {
            if (step == upgradeAt) {
                books.upgrade(LedgerRules.CURRENT);
            }
            String venue = Books.VENUES.get(random.nextInt(2));
            // Sizes of several lengths, so that a row's end grows and shrinks.
            long size = (random.nextBoolean() ? 1 : -1) * (1L << random.nextInt(11));
            int price = 100 * random.nextInt(1, 100);
            int draw = random.nextInt(10);
            if (draw < 4) {
                resting.add(books.rest(venue, size));
            } else if (draw < 7 && !resting.isEmpty()) {
                Order order = resting.remove(random.nextInt(resting.size()));
                books.fill(order, order.terms().size() / 100, price);
            } else if (draw < 8) {
                Adjustment booked = books.adjust(venue, size, price, 10_000);
                if (random.nextBoolean()) {
                    books.undo(booked);
                }
            } else if (draw < 9) {
                books.restart();
            } else {
                books.bury(70);
            }
            assertAsIfWhole(books, step >= upgradeAt && draw < 4);
        }
    }

    @Test
    void aRowsHashIsTheOneThatEarlierReleasesStored() {
        SplittableRandom random = new SplittableRandom(1);
        for (int length = 0; length < 200; length++) {
            byte[] row = new byte[length];
            random.nextBytes(row);
            assertThat(DecodedRows.hashOf(row)).isEqualTo(Arrays.hashCode(row));
        }
    }

    /** @param justWritten the row is sure to be in today's form */
    private static void assertAsIfWhole(Books books, boolean justWritten) {
        Positions patched = books.ledger.positions();
        PositionState state = patched.frozenState().get();
        Positions whole = new Positions(state);
        assertThat(whole.frozenState().get()).isEqualTo(state);
        assertThat(whole.bytes()).isEqualTo(patched.bytes());
        for (PositionState.OfTrader trader : state.traders()) {
            for (int i = 0; i < trader.rows().size(); i++) {
                String contract = trader.contracts().get(i);
                TraderPosition position = patched.of(trader.trader(), contract);
                byte[] row = trader.rows().get(i);
                byte[] today = PositionFormat.write(position, state.venues(), true);
                assertThat(row)
                        .isIn(today, justWritten ? today : PositionFormat.write(position, state.venues(), false));
                assertThat(whole.of(trader.trader(), contract)).isEqualTo(position);
                assertThat(whole.in(contract)).isEqualTo(patched.in(contract));
            }
        }
    }
}
