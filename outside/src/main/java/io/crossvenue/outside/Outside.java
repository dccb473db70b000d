package io.crossvenue.outside;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The outside check: {@code trade} writes a record, and {@code check} judges it. */
@Command(
        name = "outside",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        subcommands = {TradeCommand.class, CheckCommand.class})
public final class Outside {
    private Outside() {}

    public static void main(String[] args) {
        System.exit(new CommandLine(new Outside())
                .setExecutionExceptionHandler((failure, command, parsed) -> {
                    command.getErr().println("outside: " + failure);
                    return 2;
                })
                .execute(args));
    }
}
