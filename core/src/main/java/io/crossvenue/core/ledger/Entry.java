package io.crossvenue.core.ledger;

import java.util.List;

/** Commands that commit together, with the leader's time. */
public record Entry(long atMicros, List<Command> commands) {}
