package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that each child named its own customer, and that two of the desk's children traded only if they were different customers'. */
final class AccountCheck {
    private final RunFacts run;
    private final Violations violations;

    /** Whose each child was that traded with another of the desk's, by its id and the other's. */
    private final Map<List<String>, String> customers = new HashMap<>();

    AccountCheck(RunFacts run, Violations violations) {
        this.run = run;
        this.violations = violations;
    }

    /** As venues are told it, or empty for a trader's order. */
    static String customerOf(Line submit) {
        return submit.account.isEmpty() ? "" : PositionCheck.Holder.of(submit).trader() + "/" + submit.account;
    }

    /** Whether two orders may trade with each other. */
    static boolean strangers(String one, String other) {
        return !one.isEmpty() && !other.isEmpty() && !one.equals(other);
    }

    void add(Parent parent) {
        for (Child child : parent.children) {
            String told = child.order.account;
            String customer = parent.submit == null ? told : customerOf(parent.submit);
            if (!told.equals(customer) && (!told.isEmpty() || run.venue(child.order.venue).accountsApart)) {
                violations.add("wrong-account", child + " named '" + told + "', and not '" + customer + "'");
            }
            for (Line fill : child.fills) {
                if (!fill.against.isEmpty() && customers.put(List.of(fill.id, fill.against), customer) == null) {
                    String other = customers.get(List.of(fill.against, fill.id));
                    if (other != null && !strangers(customer, other)) {
                        violations.add(
                                "self-trade",
                                child + " of '" + customer + "' traded with " + fill.against + " of '" + other + "'");
                    }
                }
            }
        }
    }
}
