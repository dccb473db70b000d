package io.crossvenue.core.position;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.order.PositionKey;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Finds a page of one broker's customers' positions, a customer at a time. Many in a row may have only retired ones, so the caller
 * can pause between steps.
 */
public final class CustomerPage {
    private final PositionView view;
    private final String contract;

    private final Iterator<String> holders;
    private final int limit;
    private final List<PositionKey> found = new ArrayList<>();

    /**
     * @param contract empty for all
     * @param after see {@link CustomerPosition#key}
     */
    public CustomerPage(PositionView view, String broker, String contract, String after, int limit) {
        this.view = view;
        this.contract = contract;
        this.limit = limit;
        String account = CustomerPosition.accountAt(after);
        holders = view.customersAfter(broker, account);
        if (!account.isEmpty() && !Holders.isCustomer(broker)) {
            add(Holders.name(broker, account), CustomerPosition.contractAt(after));
        }
    }

    /** Returns false once the page is whole. */
    public boolean step() {
        boolean goesOn = found.size() < limit && holders.hasNext();
        if (goesOn) {
            add(holders.next(), "");
        }
        return goesOn;
    }

    /** Its contracts, and these others. */
    public List<String> contractsWith(List<String> others) {
        return Stream.concat(others.stream(), found.stream().map(PositionKey::contract))
                .distinct()
                .toList();
    }

    /** Takes the marks of its contracts. */
    public List<CustomerPosition> rows(Desk desk, Map<String, Long> marks) {
        return found.stream()
                .map(key -> new CustomerPosition(
                        Holders.account(key.holder()),
                        Valuation.of(
                                key.contract(),
                                Objects.requireNonNull(view.of(key.holder(), key.contract())),
                                desk.ends().lastResults(key.contract()),
                                marks.getOrDefault(key.contract(), Valuation.NO_MARK))))
                .toList();
    }

    private void add(String holder, String after) {
        if (contract.isEmpty()) {
            view.contractsOf(holder, after, limit - found.size())
                    .forEach(name -> found.add(new PositionKey(holder, name)));
        } else if (contract.compareTo(after) > 0 && view.of(holder, contract) != null) {
            found.add(new PositionKey(holder, contract));
        }
    }
}
