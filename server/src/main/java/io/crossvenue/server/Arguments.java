package io.crossvenue.server;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Refuses arguments that Java or picocli would otherwise change in silence. */
final class Arguments {
    private Arguments() {}

    static void check(ParseResult parsed) {
        for (ParseResult command = parsed; command != null; command = command.subcommand()) {
            for (ArgSpec argument : command.matchedArgs()) {
                checkText(command, argument);
                if (Map.class.isAssignableFrom(argument.type())) {
                    checkKeys(command, argument);
                }
            }
        }
    }

    /** Java puts U+FFFD for each byte that the locale cannot read, so two different ids could become one. */
    private static void checkText(ParseResult command, ArgSpec argument) {
        if (argument.originalStringValues().stream().anyMatch(text -> text.contains("\uFFFD"))) {
            throw misuse(command, argument, "is not text in this locale; write it in UTF-8, with LC_ALL=C.UTF-8");
        }
    }

    /** A map keeps only the last value of a key. Picocli lists its keys and values in turn. */
    private static void checkKeys(ParseResult command, ArgSpec argument) {
        List<String> keysAndValues = argument.stringValues();
        Set<String> keys = new HashSet<>();
        for (int i = 0; i < keysAndValues.size(); i += 2) {
            if (!keys.add(keysAndValues.get(i))) {
                throw misuse(command, argument, "has '" + keysAndValues.get(i) + "' twice");
            }
        }
    }

    private static ParameterException misuse(ParseResult command, ArgSpec argument, String problem) {
        String name = argument instanceof OptionSpec option ? option.longestName() : argument.paramLabel();
        return new ParameterException(command.commandSpec().commandLine(), name + " " + problem);
    }
}
