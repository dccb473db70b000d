package io.crossvenue.venuefix.orders;

import io.crossvenue.fix.FixConnection;
import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.Tag;

/** The CollateralReport in which a prefunded venue gives the account's balance, unasked. */
public final class BalanceCodec {
    private static final String TYPE = "BA";
    private static final int MARGIN_EXCESS = 899;
    private static final int END_CASH = 922;

    private BalanceCodec() {}

    public static void send(FixConnection fix, long cashMicros, long freeMicros) {
        fix.begin(TYPE)
                .decimal(END_CASH, cashMicros, Dialect.MONEY_DECIMALS)
                .decimal(MARGIN_EXCESS, freeMicros, Dialect.MONEY_DECIMALS)
                .send();
    }

    static boolean isBalance(FixFields message) {
        return message.type() == 0 && message.text(Tag.MSG_TYPE).equals(TYPE);
    }

    static void read(FixFields message, OrderClient.Listener listener) {
        listener.balance(
                message.decimal(END_CASH, Dialect.MONEY_DECIMALS),
                message.decimal(MARGIN_EXCESS, Dialect.MONEY_DECIMALS));
    }
}
