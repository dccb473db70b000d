package io.crossvenue.api.http;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Holders;
import java.util.List;

/** Works out whose positions a read is about, from its {@code account}. See {@link Holders}. */
final class Accounts {
    private Accounts() {}

    /** Another trader's account is only a label, and must not read as a customer who holds nothing. */
    static void requireHoldsPositions(Trader trader, String account) {
        Refusal.require(
                account.isEmpty() || trader.broker(),
                "only a broker's accounts hold positions, and " + trader.name() + " is not a broker");
    }

    static String holder(Trader trader, String account) {
        requireHoldsPositions(trader, account);
        return Holders.name(trader.name(), account);
    }

    /** For an operator's read, which may name a {@code trader}. An account alone stands for each broker's of that name. */
    static List<String> holders(Desk desk, Query query) {
        String account = query.account();
        if (!query.text("trader").isEmpty()) {
            return List.of(holder(DeskEditor.known("trader", query.text("trader"), desk::trader), account));
        }
        List<String> all = desk.traders().stream()
                .filter(trader -> account.isEmpty() || trader.broker())
                .map(trader -> holder(trader, account))
                .toList();
        Refusal.require(!all.isEmpty(), "only a broker's accounts hold positions, and the desk has no broker");
        return all;
    }

    /** The same where there may be only one. It is empty if the read names nobody. */
    static String holder(Desk desk, Query query) {
        List<String> all =
                query.text("trader").isEmpty() && query.account().isEmpty() ? List.of("") : holders(desk, query);
        Refusal.require(all.size() == 1, "give the account's broker in trader, since the desk has several");
        return all.get(0);
    }
}
