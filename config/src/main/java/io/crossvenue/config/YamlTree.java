package io.crossvenue.config;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.type.LogicalType;
import java.io.StringReader;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * One YAML document as a tree, with its aliases and merge keys resolved. Every file that people write is read through
 * this, so that none loses a second document, a repeated key or a value left blank.
 */
public final class YamlTree {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final Set<Tag> PLAIN_TAGS =
            Set.of(Tag.MAP, Tag.SEQ, Tag.STR, Tag.INT, Tag.FLOAT, Tag.BOOL, Tag.NULL, Tag.TIMESTAMP);
    private static final int DEPTH_MAX = 20;

    /** Aliases can make a short text stand for a huge tree. */
    private static final int VALUES_MAX = 2_000_000;

    private final Function<ScalarNode, JsonNode> scalars;
    private final Map<String, Integer> lines = new LinkedHashMap<>();
    private JsonNode root = NODES.missingNode();
    private int values;

    /** What is wrong with the text. */
    public static final class Mistake extends IllegalArgumentException {
        private static final long serialVersionUID = 1;

        private final int line;

        Mistake(int line, String problem) {
            super(problem);
            this.line = line;
        }

        public int line() {
            return line;
        }
    }

    /** Throws a {@link Mistake}. {@code scalars} gives each single value its type. */
    public YamlTree(String text, Function<ScalarNode, JsonNode> scalars) {
        this.scalars = scalars;
        LoaderOptions options = new LoaderOptions();
        options.setCodePointLimit(Text.BYTES_MAX);
        options.setMaxAliasesForCollections(VALUES_MAX);
        try {
            for (Node document : new Yaml(options).composeAll(new StringReader(text))) {
                if (!blank(document)) {
                    require(root.isMissingNode(), document, "a second document starts here; remove the '---' above it");
                    root = tree(document, "", 0);
                }
            }
        } catch (MarkedYAMLException e) {
            throw new Mistake(e.getProblemMark().getLine() + 1, "not YAML: " + e.getProblem());
        } catch (YAMLException e) {
            throw new Mistake(1, "not YAML: " + e.getMessage());
        }
    }

    /** For turning such trees into records. By default Jackson would take {@code ""} for no value, and 1.5 for 1. */
    public static JsonMapper.Builder strictMapper() {
        JsonMapper.Builder mapper = JsonMapper.builder()
                .addModule(new NumberReaders())
                .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS);
        for (LogicalType type : List.of(LogicalType.Boolean, LogicalType.OtherScalar)) {
            mapper.withCoercionConfig(
                    type,
                    config -> config.setAcceptBlankAsEmpty(true)
                            .setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail));
        }
        return mapper;
    }

    /** A missing node if the text has only comments. */
    public JsonNode root() {
        return root;
    }

    /** The line of each key and each item of a list, by a path such as {@code /routers/0/peer}. */
    public Map<String, Integer> lines() {
        return Collections.unmodifiableMap(lines);
    }

    private JsonNode tree(Node node, String path, int depth) {
        require(depth <= DEPTH_MAX, node, "this is nested too deeply");
        require(++values <= VALUES_MAX, node, "the file stands for more than " + VALUES_MAX + " values");
        require(!blank(node), node, dotted(path) + " has no value; give it one, or leave it out");
        require(
                PLAIN_TAGS.contains(node.getTag()),
                node,
                dotted(path) + " has the tag " + node.getTag() + "; if that is text, put it in quotes");
        if (node instanceof MappingNode mapping) {
            return map(mapping, path, depth);
        } else if (node instanceof SequenceNode sequence) {
            ArrayNode list = NODES.arrayNode();
            for (Node item : sequence.getValue()) {
                String inner = path + "/" + list.size();
                lines.put(inner, line(item));
                list.add(tree(item, inner, depth + 1));
            }
            return list;
        }
        return scalars.apply((ScalarNode) node);
    }

    private ObjectNode map(MappingNode mapping, String path, int depth) {
        ObjectNode map = NODES.objectNode();
        for (NodeTuple entry : mapping.getValue()) {
            if (!(entry.getKeyNode() instanceof ScalarNode key)) {
                throw new Mistake(line(entry.getKeyNode()), "a key must be plain text");
            }
            String inner = path + "/" + key.getValue();
            require(!map.has(key.getValue()), key, dotted(inner) + " is given twice");
            lines.put(inner, line(key));
            map.set(key.getValue(), tree(entry.getValueNode(), inner, depth + 1));
        }
        JsonNode merged = map.remove("<<");
        if (merged != null) {
            for (JsonNode inherited : merged.isArray() ? merged : List.of(merged)) {
                require(inherited.isObject(), mapping, "'<<' takes a map, or a list of maps");
                inherited.properties().forEach(entry -> map.putIfAbsent(entry.getKey(), entry.getValue()));
            }
            lines.remove(path + "/<<");
        }
        return map;
    }

    private static boolean blank(Node node) {
        return node instanceof ScalarNode scalar
                && scalar.isPlain()
                && scalar.getValue().isEmpty();
    }

    private static String dotted(String path) {
        return path.isEmpty() ? "the value" : path.substring(1).replace('/', '.');
    }

    private static void require(boolean holds, Node at, String otherwise) {
        if (!holds) {
            throw new Mistake(line(at), otherwise);
        }
    }

    static int line(Node node) {
        return node.getStartMark().getLine() + 1;
    }
}
