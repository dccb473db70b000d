package io.crossvenue.core.position;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.position.PlainBooks.Trade;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a ledger's positions, costs and statements with {@link PlainBooks}, and rereads every finished span after each step. */
@Tag("slow")
class RandomBooksTest {
    private static final String ALL = "";
    private static final Offset<Double> ROUNDING = within(0.0002);

    private final Books books = new Books();
    private final Map<String, PlainBooks> plain =
            Map.of(ALL, new PlainBooks(), "alder", new PlainBooks(), "birch", new PlainBooks());
    private final List<Runnable> corrections = new ArrayList<>();
    private final List<Long> cuts = new ArrayList<>(List.of(0L));
    private final Map<Integer, List<String>> firstRead = new HashMap<>();
    private SplittableRandom random = new SplittableRandom(0);
    private boolean retired;
    private boolean buries;

    private int trades;

    static IntStream seeds() {
        return IntStream.range(0, 300);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theBooksAreThoseOfAListOfEveryBooking(int seed) {
        random = new SplittableRandom(seed);
        buries = seed % 3 == 0;
        for (int step = 0; step < 40; step++) {
            step();
            comparePositions();
            IntStream.range(1, cuts.size()).forEach(this::compareDay);
        }
    }

    private void step() {
        String venue = Books.VENUES.get(random.nextInt(2));
        int draw = random.nextInt(40);
        if (draw < 10 && !corrections.isEmpty()) {
            if (buries) {
                books.bury();
            }
            corrections
                    .remove(Math.max(random.nextInt(corrections.size()), corrections.size() - 1 - random.nextInt(8)))
                    .run();
        } else if (draw < 16) {
            adjust(venue);
        } else if (draw < 22) {
            cuts.add(books.cut());
        } else if (draw < 24 || retired) {
            books.restart();
        } else if (draw < 35 && !books.hasResult()) {
            fill(venue);
        } else if (draw == 35 || draw == 36) {
            int payout = 5_000 * random.nextInt(3);
            books.resolve(venue, payout);
            plain.get(venue).resolve(now(), Optional.of(payout / 1e4));
        } else if (draw < 39) {
            books.unresolve();
            plain.values().forEach(each -> each.resolve(now(), Optional.empty()));
        } else {
            books.retire();
            retired = true;
        }
    }

    private void adjust(String venue) {
        int size = size();
        Adjustment booked = books.adjust(venue, size, price(), random.nextInt(100) * 10_000L);
        Trade trade = book(venue, size, booked.price(), booked.feeMicros());
        corrections.add(() -> {
            books.undo(booked);
            correct(venue, trade, new Trade(trade.id(), 0, trade.price(), 0));
        });
    }

    private void fill(String venue) {
        int size = size();
        int[] prices =
                IntStream.generate(this::price).limit(random.nextInt(1, 4)).toArray();
        Order order = books.fill(venue, size, prices);
        for (int place = 0; place < prices.length; place++) {
            correctLater(venue, order, place, book(venue, size, prices[place], 0));
        }
    }

    private void correctLater(String venue, Order order, int place, Trade was) {
        corrections.add(() -> {
            Trade now;
            if (random.nextInt(3) == 0) {
                int price = price();
                books.reprice(order, place, price);
                now = new Trade(was.id(), was.size(), price / 1e4, 0);
            } else {
                int left = random.nextBoolean() ? 0 : was.size() / 2;
                books.bust(order, place, Math.abs(was.size() - left));
                now = new Trade(was.id(), left, was.price(), 0);
            }
            correct(venue, was, now);
            if (now.size() != 0) {
                correctLater(venue, order, place, now);
            }
        });
    }

    private Trade book(String venue, int size, int price, long feeMicros) {
        Trade trade = new Trade(++trades, size, price / 1e4, feeMicros / 1e6);
        Stream.of(ALL, venue).forEach(scope -> plain.get(scope).book(now(), trade));
        return trade;
    }

    private void correct(String venue, Trade was, Trade now) {
        Stream.of(ALL, venue).forEach(scope -> plain.get(scope).correct(now(), was, now));
    }

    private void comparePositions() {
        plain.forEach((scope, expected) -> {
            assertThat(cost(scope).size()).isEqualTo(Sizes.of(expected.held().size()));
            assertThat(cost(scope).basisMicros() / 1e6)
                    .isCloseTo(expected.held().cost(), ROUNDING);
        });
        List<PlainBooks> venues = Books.VENUES.stream().map(plain::get).toList();
        double cash =
                venues.stream().mapToDouble(each -> each.cash(0, books.cut())).sum();
        boolean gone = retired
                && venues.stream().allMatch(each -> each.unpaidAt(books.cut()).size() == 0);

        assertThat(books.figures().size())
                .isEqualTo(Sizes.of(venues.stream()
                        .mapToLong(each -> each.unpaidAt(books.cut()).size())
                        .sum()));
        assertThat(books.figures().cashMicros() / 1e6).isCloseTo(gone ? 0 : cash, ROUNDING);
        assertThat(books.retired().realizedMicros() / 1e6).isCloseTo(gone ? cash : 0, ROUNDING);
    }

    private void compareDay(int day) {
        List<String> rows = books.statement(cuts.get(day - 1), cuts.get(day));
        assertThat(rows).isEqualTo(firstRead.computeIfAbsent(day, first -> rows));
        for (String venue : Books.VENUES) {
            assertThat(rows.stream()
                            .filter(row -> row.startsWith(venue))
                            .flatMap(row -> Stream.of(row.split(",", -1)).skip(1))
                            .mapToDouble(Double::parseDouble)
                            .toArray())
                    .containsExactly(plain.get(venue).row(cuts.get(day - 1), cuts.get(day)), ROUNDING);
        }
    }

    private Cost cost(String scope) {
        return books.lastPosition().parts().stream()
                .filter(part -> part.venue().equals(scope))
                .map(TraderPosition.Part::cost)
                .findAny()
                .orElse(scope.equals(ALL) ? books.lastPosition().cost() : Cost.NONE);
    }

    private long now() {
        return books.cut() - 1;
    }

    private int size() {
        return (random.nextBoolean() ? 50 : -50) * random.nextInt(1, 5);
    }

    private int price() {
        return 100 * random.nextInt(1, 100);
    }
}
