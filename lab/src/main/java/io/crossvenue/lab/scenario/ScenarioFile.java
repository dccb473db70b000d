package io.crossvenue.lab.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.config.Text;
import io.crossvenue.lab.Packaged;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Reads a scenario on top of the defaults. Maps merge key by key, lists replace, and null removes a key. A mistake is
 * an {@link IllegalArgumentException} that names its line. Each of the {@code sets} is {@code dotted.key=value}.
 */
public final class ScenarioFile {
    static final String SOURCE = "source";

    private static final String EVENTS = "events";
    private static final long BYTES_MAX = 1 << 20;

    private ScenarioFile() {}

    public static Scenario read(Path file, List<String> sets) {
        try {
            Bounds.require(Files.isRegularFile(file), "there is no scenario file " + file);
            Bounds.require(Files.size(file) <= BYTES_MAX, file + " is too large for a scenario: over 1 MB");
            String text = Text.read(file);
            Bounds.require(!text.isBlank(), file + " is empty; for the defaults alone, write {}");
            return parse(text, file.toString(), sets);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** From YAML or JSON, which complaints call by {@code name}. */
    public static Scenario parse(String text, String name, List<String> sets) {
        Outline outline = new Outline();
        JsonNode written = outline.read(text, "", line -> name + ":" + line);
        if (!written.isObject() && !written.isMissingNode()) {
            throw outline.complaint("", "a scenario must be a map of keys, such as 'durationSec: 30'");
        }
        ObjectNode source = written.isMissingNode() ? JsonNodeFactory.instance.objectNode() : (ObjectNode) written;
        sets.forEach(set -> merge(source, assignment(set, outline), true));
        if (source.has(SOURCE)) {
            throw outline.complaint(SOURCE, "unknown key " + SOURCE);
        }

        ObjectNode whole = (ObjectNode) new Outline().read(Packaged.text("scenarios/desk-peak.yaml"), "", line -> "");
        whole.remove(EVENTS);
        merge(whole, source, false);
        JsonNode events = whole.path(EVENTS);
        whole.set(SOURCE, source);
        whole.putArray(EVENTS);
        Scenario scenario = new Binder(outline).bind(whole, "", Scenario.class);
        return scenario.withEvents(new EventReader(scenario, outline).read(events));
    }

    /** From another scenario's {@link Scenario#source}. */
    public static Scenario of(JsonNode source, List<String> sets) {
        return parse(source.toString(), "scenario", sets);
    }

    private static ObjectNode assignment(String set, Outline outline) {
        String[] parts = set.split("=", 2);
        Bounds.require(parts.length == 2 && !parts[0].isEmpty(), "--set needs key=value, not '" + set + "'");
        String[] keys = parts[0].split("\\.", -1);
        ObjectNode root = JsonNodeFactory.instance.objectNode();
        ObjectNode inner = root;
        for (int i = 0; i < keys.length - 1; i++) {
            inner = inner.putObject(keys[i]);
        }
        JsonNode value = outline.read(parts[1], parts[0], line -> "--set " + set);
        Bounds.require(!value.isMissingNode(), "--set " + set + " has no value; null removes a key");
        inner.set(keys[keys.length - 1], value);
        return root;
    }

    private static void merge(ObjectNode base, JsonNode changes, boolean keepNulls) {
        for (Map.Entry<String, JsonNode> change : changes.properties()) {
            String key = change.getKey();
            JsonNode value = change.getValue();
            if (value.isObject()) {
                merge(base.get(key) instanceof ObjectNode old ? old : base.putObject(key), value, keepNulls);
            } else if (value.isNull() && !keepNulls) {
                base.remove(key);
            } else {
                base.set(key, value);
            }
        }
    }
}
