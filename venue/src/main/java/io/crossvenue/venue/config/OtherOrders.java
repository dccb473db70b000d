package io.crossvenue.venue.config;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.crossvenue.venuefix.orders.Quantities;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Other firms' orders in one contract. A price may be given several times: each entry is an order, in time priority. */
public record OtherOrders(List<Order> bids, List<Order> asks) {
    public OtherOrders {
        bids = side("bids", bids, Comparator.comparing(Order::price).reversed());
        asks = side("asks", asks, Comparator.comparing(Order::price));
        Checks.require(
                bids.isEmpty() || asks.isEmpty() || bids.get(0).price.compareTo(asks.get(0).price) < 0,
                "the best of bids must be below the best of asks");
    }

    private static List<Order> side(String key, @Nullable List<Order> orders, Comparator<Order> bestFirst) {
        if (orders == null) {
            return List.of();
        }
        orders.forEach(order -> Checks.present("an entry of " + key, order));
        return orders.stream().sorted(bestFirst).toList();
    }

    /** Written as {@code ["0.48", 100]}. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    public record Order(
            @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal price, BigDecimal size) {
        public Order {
            Checks.decimal("price", price, 4, 0.0001, 0.9999);
            Checks.decimal("size", size, 2, 0.01, 1e9);
        }

        public Order(BigDecimal price, long contracts) {
            this(price, BigDecimal.valueOf(contracts));
        }

        public long hundredths() {
            return Quantities.of(size);
        }

        public int tenThousandths() {
            return price.movePointRight(4).intValueExact();
        }
    }
}
