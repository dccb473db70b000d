package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.desk.SelfTradeScope;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.CustomerOrders;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.market.OwnBook;
import io.crossvenue.core.market.OwnLevel;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets a broker's customers meet at the venues that tell accounts apart. Their children there are {@link CustomerOrders},
 * which plans take for other firms'. While an order is planned, those that it must not trade with are lent to the desk's
 * own books, so that the rules for colleagues apply to them. See journal/customers-meet.md.
 */
public final class Strangers {
    private final Liquidity liquidity;
    private final Proposals proposals;
    private final List<Loan> loans = new ArrayList<>();

    private record Loan(OwnBook to, Own child) {}

    Strangers(Liquidity liquidity, Proposals proposals) {
        this.liquidity = liquidity;
        this.proposals = proposals;
    }

    /** Whether the order's children on that venue belong among the {@link CustomerOrders}. */
    public boolean meetAt(Order order, String venue) {
        return order.forCustomer() && tellsApart(venue);
    }

    private boolean tellsApart(String venue) {
        VenueTerms terms = proposals.ledger().desk().venue(venue);
        return terms != null && terms.selfTradeScope() == SelfTradeScope.ACCOUNT;
    }

    /** The order's {@linkplain CustomerOrders party}. */
    public String party(Order order) {
        return order.forCustomer() && keptApart(order.key().contract()) ? order.holder() : CustomerOrders.DESK;
    }

    /** The same for an order that is not yet in the ledger. */
    public String party(String trader, String contract, Terms terms) {
        return !terms.options().account().isEmpty() && proposals.ledger().desk().isBroker(trader) && keptApart(contract)
                ? proposals.ledger().desk().holderOf(trader, terms)
                : CustomerOrders.DESK;
    }

    /** The party as it rests on one venue. Where accounts are not told apart, a customer is one of the desk. */
    public String partyAt(String party, String venue) {
        return party.equals(CustomerOrders.DESK) || tellsApart(venue) ? party : CustomerOrders.DESK;
    }

    /** False if customers rest on a venue whose terms have since changed, or whose logon does not bear them out. */
    private boolean keptApart(String contract) {
        CustomerOrders customers = liquidity.own(contract).customers();
        if (customers != null) {
            for (Book book : liquidity.books(contract)) {
                OwnBook theirs = customers.on(book.venue());
                boolean rest = theirs.meets(Side.BUY, Dollars.ONE) || theirs.meets(Side.SELL, 0);
                if (rest && !liquidity.gateway(book).tellsAccountsApart()) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Call it before an order is planned, and {@link #takeBack} straight after. Nothing may change in between. */
    public void lendTo(String trader, String contract, Terms terms) {
        CustomerOrders customers = liquidity.own(contract).customers();
        if (customers == null || customers.isEmpty()) {
            return;
        }
        String party = party(trader, contract, terms);
        for (Book book : liquidity.books(contract)) {
            if (party.equals(CustomerOrders.DESK)) {
                lendWithinReach(book, customers.on(book.venue()), terms);
                continue;
            }
            for (Own child : customers.of(party)) {
                if (child.resting()
                        && child.side() != terms.yesSide()
                        && child.venue().equals(book.venue())) {
                    lend(book, customers.on(book.venue()), child);
                }
            }
        }
    }

    /** Past the size that the order could take, one child is enough to bar the way. So a deep book of customers costs no more. */
    private void lendWithinReach(Book book, OwnBook theirs, Terms terms) {
        Side side = terms.yesSide();
        Ladder ladder = book.side(side.opposite());
        int reach = liquidity.rules(book).paysTakers() ? (side == Side.BUY ? Dollars.ONE : 0) : terms.yesLimit();
        long wanted = terms.inDollars() ? Terms.SIZE_MAX : terms.size();
        int rank = 0;
        for (OwnLevel level : theirs.inTheWay(side, reach)) {
            for (; rank < ladder.depth() && side.cost(ladder.price(rank) - level.price()) < 0; rank++) {
                wanted -= liquidity.current(book).freeSize(side, ladder.price(rank), ladder.size(rank));
            }
            for (Own child : level.children()) {
                lend(book, theirs, child);
                if (wanted <= 0) {
                    return;
                }
            }
        }
    }

    private void lend(Book book, OwnBook theirs, Own child) {
        liquidity.own(book).add(child, theirs.sizeOf(child));
        loans.add(new Loan(liquidity.own(book), child));
    }

    public void takeBack() {
        while (!loans.isEmpty()) {
            Loan loan = loans.remove(loans.size() - 1);
            loan.to.remove(loan.child);
        }
    }
}
