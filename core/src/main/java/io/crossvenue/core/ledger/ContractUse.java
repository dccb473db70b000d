package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Order;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Who still trades some of a shard's contracts. It is good until the ledger next changes. */
public final class ContractUse {
    private final Ledger ledger;
    private final Map<String, List<Order>> inMemory;

    /** It visits every order in memory once, however many contracts are asked about. */
    public ContractUse(Ledger ledger, Set<String> contracts) {
        this.ledger = ledger;
        inMemory = ledger.orders().all().stream()
                .filter(order -> contracts.contains(order.key().contract()))
                .collect(Collectors.groupingBy(order -> order.key().contract()));
    }

    /** Names an open order or a child that may be live. Empty if there is neither. */
    public Optional<String> unfinished(String contract) {
        return orders(contract).stream()
                .filter(order -> !order.isFinal())
                .map(order -> "order " + order.id() + " is open")
                .findFirst()
                .or(() -> ledger.followUps().strays().values().stream()
                        .filter(stray -> stray.mayRest() && stray.contract().equals(contract))
                        .map(stray -> "child " + stray.child().id() + " may be live")
                        .findFirst());
    }

    private List<Order> orders(String contract) {
        return inMemory.getOrDefault(contract, List.of());
    }
}
