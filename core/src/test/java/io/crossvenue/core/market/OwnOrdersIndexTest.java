package io.crossvenue.core.market;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Side;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class OwnOrdersIndexTest {
    private final List<Own> plain = new ArrayList<>();

    @Test
    void theIndexesAgreeWithAPlainList() {
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            OwnOrders fast = new OwnOrders();
            plain.clear();
            for (int step = 0; step < 200; step++) {
                if (plain.isEmpty() || random.nextBoolean()) {
                    String venue = random.nextInt(4) == 0 ? "B" : "A";
                    Side side = Fees.any(random, Side.values());
                    plain.add(new Own(step, "c" + step, venue, side, 1 + random.nextInt(8), random.nextBoolean()));
                    fast.add(plain.get(plain.size() - 1), Sizes.of(step));
                } else {
                    Own gone = plain.remove(random.nextInt(plain.size()));
                    fast.remove(gone);
                    fast.remove(gone);
                }
                compare(fast, Fees.any(random, Side.values()), 1 + random.nextInt(8));
            }
        }
    }

    private void compare(OwnOrders fast, Side taker, int price) {
        OwnBook book = fast.on("A");
        List<Own> inTheWay = plain.stream()
                .filter(own -> own.resting() && own.venue().equals("A") && own.side() != taker)
                .filter(own -> taker.cost(own.price()) <= taker.cost(price))
                .sorted(Comparator.comparingLong(own -> taker.cost(own.price())))
                .toList();
        long ownSize = inTheWay.stream()
                .filter(own -> own.price() == price)
                .mapToLong(Own::order)
                .sum();

        assertThat(book.inTheWay(taker, price)).flatMap(OwnLevel::children).isEqualTo(inTheWay);
        assertThat(book.meets(taker, price)).isEqualTo(!inTheWay.isEmpty());
        assertThat(book.othersSize(taker.opposite(), price, 100_000_00)).isEqualTo(Sizes.of(100_000 - ownSize));
        assertThat(fast.uncrossedReach(taker, CustomerOrders.DESK)).isEqualTo(shortOf(taker, Own::resting));
        assertThat(book.takingReach(taker))
                .isEqualTo(shortOf(taker, own -> own.resting() && own.venue().equals("A")));
        assertThat(book.reachClearOfTakers(taker))
                .isEqualTo(shortOf(taker, own -> !own.resting() && own.venue().equals("A")));
    }

    private int shortOf(Side side, Predicate<Own> counts) {
        return (int) side.cost(plain.stream()
                .filter(counts.and(own -> own.side() != side))
                .mapToLong(own -> side.cost(own.price()) - 1)
                .min()
                .orElse(side.cost(side == Side.BUY ? Dollars.ONE - 1 : 1)));
    }
}
