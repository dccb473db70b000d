package io.crossvenue.labcli;

import io.crossvenue.labcli.bench.BenchCommand;
import io.crossvenue.server.ExtraCommands;
import java.util.List;

/** The commands that need simulated venues, the simulator, the load or the audit. */
public final class LabCommands implements ExtraCommands {

    @Override
    public List<Class<?>> commands() {
        return List.of(
                DemoCommand.class,
                UpCommand.class,
                RunCommand.class,
                PrepareCommand.class,
                SimCommand.class,
                BenchCommand.class,
                CallsCommand.class,
                BystanderCommand.class,
                AuditCommand.class,
                BreakdownCommand.class,
                VenueCommand.class,
                LoadCommand.class);
    }
}
