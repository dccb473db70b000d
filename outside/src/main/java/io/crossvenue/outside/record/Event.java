package io.crossvenue.outside.record;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One line of the client's record. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "event")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Event.Intent.class, name = "intent"),
    @JsonSubTypes.Type(value = Event.Amendment.class, name = "amendment"),
    @JsonSubTypes.Type(value = Event.Call.class, name = "call"),
    @JsonSubTypes.Type(value = Event.Listing.class, name = "listing"),
    @JsonSubTypes.Type(value = Event.Push.class, name = "push"),
    @JsonSubTypes.Type(value = Event.SmallPush.class, name = "small"),
    @JsonSubTypes.Type(value = Event.Copy.class, name = "copy"),
    @JsonSubTypes.Type(value = Event.Search.class, name = "search"),
    @JsonSubTypes.Type(value = Event.Book.class, name = "book"),
    @JsonSubTypes.Type(value = Event.Fix.class, name = "fix"),
    @JsonSubTypes.Type(value = Event.Export.class, name = "export"),
    @JsonSubTypes.Type(value = Event.Outage.class, name = "outage")
})
public sealed interface Event {
    long t();

    /** An order is about to be sent for the first time. */
    record Intent(long t, String trader, Terms terms) implements Event {}

    /** An amendment is about to be sent. The order's last one has had a conclusive answer. */
    record Amendment(long t, String clientOrderId, long size, BigDecimal limit) implements Event {}

    /** An HTTP call that ended at {@code t}. Its subject is a client order id, or the trader that it acts on. */
    record Call(
            long t,
            long sent,
            String trader,
            int router,
            Action action,
            String subject,
            int status,
            @Nullable OrderView order,
            @Nullable String detail)
            implements Event {
        public static final int NO_ANSWER = 0;
        public static final int NO_CONNECTION = 1;

        public boolean succeeded() {
            return status / 100 == 2;
        }

        /** Whether a flood refused the order for good, which needs no {@code enterBy}. */
        public boolean dismissed() {
            return status == 410 && hasCode("dismissed");
        }

        public boolean hasCode(String code) {
            return detail != null && detail.contains("\"code\":\"" + code + "\"");
        }

        public boolean savedNothing() {
            return status / 100 == 4 || status == 503 || status == NO_CONNECTION;
        }

        /** Whether a repeat would get the same answer. */
        public boolean conclusive() {
            return succeeded() || (status / 100 == 4 && status != 429);
        }
    }

    /** Every page of a trader's orders. The closing one is read once every order has ended. */
    record Listing(long t, long sent, String trader, boolean closing, List<OrderView> orders) implements Event {}

    /** An order on a trader's WebSocket, which is resumed by cursor whenever it drops. */
    record Push(long t, String trader, OrderView order) implements Event {}

    /** An order on the auditor's drop copy, which is resumed in the same way. */
    record Copy(long t, OrderView order) implements Event {}

    /** Every page of the auditor's search among the orders that entered at or after {@code from}. An empty filter selects any. */
    record Search(long t, long sent, long from, String trader, String contract, String status, List<OrderView> orders)
            implements Event {}

    /** An order on the trader's stream of small updates, with the number of the connection that carried it. */
    record SmallPush(long t, String trader, int connection, OrderView order) implements Event {}

    /** The best levels of a contract's merged book. */
    record Book(long t, long sent, String contract, List<Level> bids, List<Level> asks) implements Event {
        public record Level(String venue, BigDecimal price, long size, long own) {}
    }

    /** A FIX message, with the number of the trader's logon that carried it. */
    record Fix(long t, String trader, boolean outgoing, int logon, Map<Integer, String> tags) implements Event {
        /** The field's value, or "" if the message has none. */
        public String tag(int number) {
            return tags.getOrDefault(number, "");
        }

        public boolean has(int number, String value) {
            return tag(number).equals(value);
        }

        /** The ClOrdID that the message carries or refuses. */
        public String request() {
            return tags.getOrDefault(11, tag(379));
        }

        /** The id of a cancel or an amendment is its order's, a slash and a word. */
        public String clientOrderId() {
            return request().replaceFirst("/.*", "");
        }

        /** Whether it is an execution report of an order that has entered. */
        public boolean reportsOrder() {
            return has(35, "8") && !has(39, "A") && !has(39, "8");
        }

        /** Whether it says that its order has entered or was refused. Pending New says neither. */
        public boolean answersOrder() {
            return !outgoing && (reportsOrder() || (request().equals(clientOrderId()) && !has(39, "A")));
        }

        public boolean reportsEnd() {
            return reportsOrder() && Set.of("2", "4", "C").contains(tag(39));
        }
    }

    /** A trader's CSV export at the end of the run. */
    record Export(long t, String trader, List<Execution> rows) implements Event {}

    /** No majority worked from {@code t} to {@code until}. Whoever plays the faults writes these. */
    record Outage(long t, long until) implements Event {}
}
