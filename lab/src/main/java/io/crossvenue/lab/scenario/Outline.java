package io.crossvenue.lab.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.StringReader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/** Reads YAML and JSON into trees, and remembers where each dotted path was written. */
final class Outline {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final int DEPTH_MAX = 20;

    private final Map<String, String> places = new HashMap<>();

    /** {@code root} is the path at which the text belongs; {@code place} describes one of its lines. */
    JsonNode read(String text, String root, IntFunction<String> place) {
        // JSON may be indented with tabs, which YAML forbids.
        String yaml = text.stripLeading().startsWith("{") ? text.replace('\t', ' ') : text;
        try {
            Node node = new Yaml().compose(new StringReader(yaml));
            places.put(root, place.apply(1));
            return node == null ? NODES.nullNode() : tree(node, root, place, 0);
        } catch (MarkedYAMLException e) {
            throw new IllegalArgumentException(
                    place.apply(e.getProblemMark().getLine() + 1) + ": " + e.getProblem(), e);
        } catch (YAMLException e) {
            throw new IllegalArgumentException(place.apply(1) + ": " + e.getMessage(), e);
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

    private JsonNode tree(Node node, String path, IntFunction<String> place, int depth) {
        if (depth > DEPTH_MAX) {
            throw complaint(path, "this is nested too deeply");
        }
        if (node instanceof MappingNode mapping) {
            ObjectNode map = NODES.objectNode();
            for (NodeTuple entry : mapping.getValue()) {
                if (!(entry.getKeyNode() instanceof ScalarNode key)) {
                    throw complaint(path, "a key must be plain text");
                }
                String inner = join(path, key.getValue());
                places.put(inner, place.apply(key.getStartMark().getLine() + 1));
                if (map.replace(key.getValue(), tree(entry.getValueNode(), inner, place, depth + 1)) != null) {
                    throw complaint(inner, inner + " is given twice");
                }
            }
            if (map.remove("<<") instanceof ObjectNode inherited) {
                inherited.properties().forEach(entry -> map.putIfAbsent(entry.getKey(), entry.getValue()));
            }
            return map;
        }
        if (node instanceof SequenceNode sequence) {
            ArrayNode list = NODES.arrayNode();
            for (Node item : sequence.getValue()) {
                String inner = join(path, list.size());
                places.put(inner, place.apply(item.getStartMark().getLine() + 1));
                list.add(tree(item, inner, place, depth + 1));
            }
            return list;
        }
        return scalar((ScalarNode) node);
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
