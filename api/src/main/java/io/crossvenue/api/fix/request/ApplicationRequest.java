package io.crossvenue.api.fix.request;

import io.crossvenue.api.fix.session.Inbound;
import io.crossvenue.core.order.Order;
import io.crossvenue.fix.Tag;
import org.jspecify.annotations.Nullable;

/** What a trader's application message asks for. */
public sealed interface ApplicationRequest {
    Origin origin();

    /** Throws {@code BadField} for a message that breaks FIX's own rules. */
    static ApplicationRequest read(Inbound message) {
        return switch (message.type()) {
            case "D" -> new NewOrder(Origin.of(message, Tag.CL_ORD_ID), OrderFields.read(message));
            case "F" ->
                new Cancel(
                        Origin.of(message, Tag.CL_ORD_ID),
                        OrderTarget.read(message, Tag.ORIG_CL_ORD_ID),
                        message.optionalText(Tag.ACCOUNT));
            case "G" ->
                new Replace(
                        Origin.of(message, Tag.CL_ORD_ID),
                        OrderTarget.read(message, Tag.ORIG_CL_ORD_ID),
                        OrderFields.read(message),
                        message.has(Tag.TRANSACT_TIME) ? message.micros(Tag.TRANSACT_TIME) : 0);
            case "q" -> new CancelAll(Origin.of(message, Tag.CL_ORD_ID), MassCancelFields.read(message));
            case "H" ->
                new Status(
                        Origin.of(message, Tag.CL_ORD_ID),
                        OrderTarget.read(message, Tag.CL_ORD_ID),
                        message.oneOf(Tag.SIDE, Codes.SIDES),
                        message.optionalText(Tag.ORD_STATUS_REQ_ID));
            case "AF" ->
                new MassStatus(
                        Origin.of(message, Tag.MASS_STATUS_REQ_ID),
                        message.number(Tag.MASS_STATUS_REQ_TYPE, 1, 8),
                        Filter.read(message));
            case "AD" ->
                new Trades(
                        Origin.of(message, Tag.TRADE_REQUEST_ID),
                        message.number(Tag.TRADE_REQUEST_TYPE, 0, 4),
                        subscribes(message),
                        Filter.read(message),
                        TradePeriod.read(message));
            case "AN" ->
                new PositionList(
                        Origin.of(message, PositionList.POS_REQ_ID),
                        message.number(PositionList.POS_REQ_TYPE, 0, 3) == 0 && !subscribes(message),
                        Filter.read(message).symbol(),
                        message.account());
            case "e" ->
                new ContractStatus(
                        Origin.of(message, ContractStatus.SECURITY_STATUS_REQ_ID),
                        message.text(Tag.SYMBOL),
                        subscribes(message));
            default -> new Other(Origin.named(message, ""));
        };
    }

    private static boolean subscribes(Inbound message) {
        return message.has(Tag.SUBSCRIPTION_REQUEST_TYPE) && message.oneOf(Tag.SUBSCRIPTION_REQUEST_TYPE, "012") != '0';
    }

    /** NewOrderSingle. */
    record NewOrder(Origin origin, OrderFields orderFields) implements ApplicationRequest {
        public OrderTarget target() {
            return new OrderTarget(orderFields.symbol(), origin.id(), null);
        }
    }

    /** A request to change an order. An OrderCancelReject refuses it. */
    sealed interface Change extends ApplicationRequest {
        OrderTarget target();
    }

    /** OrderCancelRequest. */
    record Cancel(
            Origin origin, OrderTarget target, @Nullable String account) implements Change {
        public boolean namesAnotherCustomerThan(Order order) {
            return account != null
                    && order.forCustomer()
                    && !account.equals(order.terms().options().account());
        }
    }

    /**
     * OrderCancelReplaceRequest.
     *
     * @param transactMicros 0 if not stated
     */
    record Replace(Origin origin, OrderTarget target, OrderFields orderFields, long transactMicros) implements Change {}

    /** OrderMassCancelRequest. */
    record CancelAll(Origin origin, MassCancelFields fields) implements ApplicationRequest {}

    /** OrderStatusRequest. */
    record Status(
            Origin origin,
            OrderTarget target,
            char side,
            @Nullable String requestId) implements ApplicationRequest {}

    /** OrderMassStatusRequest. */
    record MassStatus(Origin origin, long type, Filter filter) implements ApplicationRequest {}

    /** TradeCaptureReportRequest. */
    record Trades(Origin origin, long type, boolean subscribes, Filter filter, TradePeriod period)
            implements ApplicationRequest {}

    /**
     * RequestForPositions.
     *
     * @param snapshot it asks for positions as they are, and neither for trades nor for a subscription
     */
    record PositionList(
            Origin origin,
            boolean snapshot,
            @Nullable String symbol,
            @Nullable String account) implements ApplicationRequest {
        public static final int POS_REQ_ID = 710;
        private static final int POS_REQ_TYPE = 724;
    }

    /** SecurityStatusRequest. */
    record ContractStatus(Origin origin, String symbol, boolean subscribes) implements ApplicationRequest {
        public static final int SECURITY_STATUS_REQ_ID = 324;
    }

    /** A type of message that we do not take. */
    record Other(Origin origin) implements ApplicationRequest {}

    /**
     * Narrows a list of orders.
     *
     * @param side 0 for both
     * @param account it narrows only a broker's orders, since other engines may put theirs on every message
     */
    record Filter(
            @Nullable String symbol,
            char side,
            @Nullable String orderId,
            @Nullable String clOrdId,
            @Nullable String account) {
        /** FIX's Symbol for a message about no instrument. */
        public static final String NO_SYMBOL = "[N/A]";

        static Filter read(Inbound message) {
            String symbol = message.optionalText(Tag.SYMBOL);
            return new Filter(
                    NO_SYMBOL.equals(symbol) ? null : symbol,
                    message.has(Tag.SIDE) ? message.oneOf(Tag.SIDE, Codes.SIDES) : 0,
                    message.optionalText(Tag.ORDER_ID),
                    message.optionalText(Tag.CL_ORD_ID),
                    message.account());
        }

        public boolean wants(Order order) {
            return (symbol == null || symbol.equals(order.key().contract()))
                    && (side == 0 || side == Codes.of(order.terms().side()))
                    && (account == null
                            || !order.forCustomer()
                            || account.equals(order.terms().options().account()))
                    && (orderId == null || orderId.equals(order.id()))
                    && (clOrdId == null
                            || clOrdId.equals(order.timeline().cancelId())
                            || order.keys().stream()
                                    .anyMatch(key -> key.clientOrderId().equals(clOrdId)));
        }
    }
}
