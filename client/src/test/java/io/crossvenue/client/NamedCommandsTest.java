package io.crossvenue.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.client.admin.AdminCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** An operator who is told to run a command must find it. */
class NamedCommandsTest {
    private static final Path ROOT = Path.of("..");
    private static final Pattern NAMED = Pattern.compile("(?:crossvenue |['`])admin ([a-z][a-z-]*)");

    @Test
    void everyAdminCommandThatAMessageOrTheManualNamesExists() throws IOException {
        Map<String, Path> named = new TreeMap<>();
        for (Path file : messagesAndManual()) {
            NAMED.matcher(Files.readString(file)).results().forEach(match -> named.put(match.group(1), file));
        }
        assertThat(named).containsKey("reopen");

        named.keySet()
                .removeAll(new CommandLine(AdminCommand.class).getSubcommands().keySet());

        assertThat(named).isEmpty();
    }

    private static List<Path> messagesAndManual() throws IOException {
        List<Path> folders;
        try (Stream<Path> top = Files.list(ROOT)) {
            folders = top.map(each -> each.endsWith("docs") ? each : each.resolve("src/main"))
                    .filter(Files::isDirectory)
                    .toList();
        }
        Stream.Builder<Path> files = Stream.builder();
        for (Path folder : folders) {
            try (Stream<Path> all = Files.walk(folder)) {
                all.filter(file -> file.toString().matches(".*\\.(java|js|json|html|md)"))
                        .forEach(files);
            }
        }
        return files.build().toList();
    }
}
