package io.crossvenue.outside.client;

import io.crossvenue.outside.record.Terms;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import quickfix.Message;

/** An order's terms as FIX messages. */
final class FixRequests {
    private FixRequests() {}

    static Message newOrder(Terms terms) {
        Message message = request("D", terms.clientOrderId(), terms);
        message.setString(762, terms.outcome().toUpperCase(Locale.ROOT));
        message.setChar(40, terms.stopPrice() == null ? '2' : '4');
        message.setDecimal(44, terms.limit());
        message.setChar(
                59,
                switch (terms.timeInForce()) {
                    case "ioc" -> '3';
                    case "gtc" -> '1';
                    default -> '6';
                });
        setTime(message, 126, terms.expireAt());
        setTime(message, 62, terms.enterBy());
        if (terms.venues() != null) {
            message.setString(100, String.join(",", terms.venues()));
        }
        if (terms.postOnly() != null) {
            message.setChar(18, '6');
        }
        if (terms.reduceOnly() != null) {
            message.setChar(77, 'C');
        }
        set(message, 1, terms.account());
        set(message, 99, terms.stopPrice());
        set(message, 111, terms.displaySize());
        set(message, 20120, terms.sliceMs());
        return message;
    }

    static Message cancel(Terms terms) {
        Message message = request("F", terms.clientOrderId() + "/cancel", terms);
        message.setString(41, terms.clientOrderId());
        return message;
    }

    private static Message request(String type, String clOrdId, Terms terms) {
        Message message = new Message();
        message.getHeader().setString(35, type);
        message.setString(11, clOrdId);
        message.setString(55, terms.contract());
        message.setChar(54, terms.buys() ? '1' : '2');
        set(message, 38, terms.amount() == null ? terms.size() : null);
        set(message, 152, terms.amount());
        message.setUtcTimeStamp(60, LocalDateTime.now(ZoneOffset.UTC), true);
        return message;
    }

    private static void set(Message message, int tag, @Nullable Object value) {
        if (value != null) {
            message.setString(tag, value.toString());
        }
    }

    private static void setTime(Message message, int tag, @Nullable String time) {
        if (time != null) {
            message.setUtcTimeStamp(tag, LocalDateTime.ofInstant(Instant.parse(time), ZoneOffset.UTC), true);
        }
    }
}
