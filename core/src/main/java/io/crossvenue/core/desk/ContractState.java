package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import java.util.Locale;

/** Where a contract stands in its life. After these it retires, and leaves the desk. */
public enum ContractState {
    OPEN,
    /** Its closing time has come, or some of its venues have a result. It takes no orders. */
    CLOSED,
    /** Every venue on which the desk lists it has a result. */
    RESOLVED;

    /** Refuses an order for a contract that the desk has closed. */
    public static void requireOpen(Desk desk, String name, long nowMicros) {
        Contract contract = desk.contract(name);
        ContractState state = contract == null ? OPEN : of(desk, contract, nowMicros);
        if (state != OPEN) {
            throw new Refusal(
                    RefusalCode.CONTRACT_CLOSED,
                    "contract " + name + " is " + state.name().toLowerCase(Locale.ROOT));
        }
    }

    public static ContractState of(Desk desk, Contract contract, long nowMicros) {
        Resolution resolution = desk.ends().resolution(contract.name());
        if (resolution.isEmpty()) {
            return contract.closesAtMicros() != 0 && contract.closesAtMicros() <= nowMicros ? CLOSED : OPEN;
        }
        return desk.venuesInUse().stream()
                        .allMatch(venue -> contract.on(venue.name()) == null || resolution.on(venue.name()) != null)
                ? RESOLVED
                : CLOSED;
    }
}
