package io.crossvenue.rival;

import quickfix.Message;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.MsgType;
import quickfix.field.OrdStatus;
import quickfix.field.OrderQty;
import quickfix.field.Price;
import quickfix.field.Side;
import quickfix.field.Symbol;

/** The two messages, with only the fields that someone reads. Prices are in cents. */
final class FixMessages {
    private FixMessages() {}

    static Message order(String id, String contract, int size, int price) {
        Message order = of(MsgType.ORDER_SINGLE, id);
        order.setString(Symbol.FIELD, contract);
        order.setChar(Side.FIELD, Side.BUY);
        order.setInt(OrderQty.FIELD, size);
        order.setInt(Price.FIELD, price);
        return order;
    }

    static Message report(String id, char status, int filled) {
        Message report = of(MsgType.EXECUTION_REPORT, id);
        report.setChar(OrdStatus.FIELD, status);
        report.setInt(CumQty.FIELD, filled);
        return report;
    }

    private static Message of(String type, String id) {
        Message message = new Message();
        message.getHeader().setString(MsgType.FIELD, type);
        message.setString(ClOrdID.FIELD, id);
        return message;
    }
}
