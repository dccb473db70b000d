package io.crossvenue.lab.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.crossvenue.config.YamlTree;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.Tag;

/** Reads YAML and JSON into trees, and remembers where each dotted path was written. */
final class Outline {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private final Map<String, String> places = new HashMap<>();

    /** {@code root} is the path at which the text belongs; {@code place} describes one of its lines. */
    JsonNode read(String text, String root, IntFunction<String> place) {
        // JSON may be indented with tabs, which YAML forbids.
        String yaml = text.stripLeading().startsWith("{") ? text.replace('\t', ' ') : text;
        try {
            YamlTree tree = new YamlTree(yaml, Outline::scalar);
            places.put(root, place.apply(1));
            tree.lines()
                    .forEach((path, line) ->
                            places.put(join(root, path.substring(1).replace('/', '.')), place.apply(line)));
            return tree.root();
        } catch (YamlTree.Mistake e) {
            throw new IllegalArgumentException(place.apply(e.line()) + ": " + e.getMessage(), e);
        }
    }

    /** A complaint about the path, at its line, or at that of the nearest key around it that was written. */
    IllegalArgumentException complaint(String path, String problem) {
        String written = path;
        while (!places.containsKey(written) && !written.isEmpty()) {
            written = written.substring(0, Math.max(0, written.lastIndexOf('.')));
        }
        return new IllegalArgumentException(places.getOrDefault(written, "scenario") + ": " + problem);
    }

    static String join(String path, Object key) {
        return path.isEmpty() ? key.toString() : path + "." + key;
    }

    private static JsonNode scalar(ScalarNode scalar) {
        Tag tag = scalar.getTag();
        if (tag.equals(Tag.NULL)) {
            return NODES.nullNode();
        }
        if (tag.equals(Tag.BOOL)) {
            return NODES.booleanNode(scalar.getValue().matches("(?i)true|yes|on"));
        }
        String digits = scalar.getValue().replace("_", "");
        if (!tag.equals(Tag.STR) && digits.matches("[-+]?([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][-+]?[0-9]{1,2})?")) {
            BigDecimal number = new BigDecimal(digits).stripTrailingZeros();
            BigInteger whole = number.toBigInteger();
            return number.scale() <= 0 ? NODES.numberNode(whole) : NODES.numberNode(number);
        }
        return NODES.textNode(scalar.getValue());
    }
}
