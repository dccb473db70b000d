package io.crossvenue.core.ledger;

import java.util.List;

/** Commands that commit together, with the time by a majority of the replicas' clocks. */
public record CommandBatch(long atMicros, List<Command> commands) {}
