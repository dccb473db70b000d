package io.crossvenue.api.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.buffer.Buffer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonGistTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    {}                                              | {}
                    {"x":"\\",\\"k\\":}\\\\","k":"é\\"}"}           | {"k":"é\\"}"}
                    {"x":{"k":[1,{"k":2}]},"k":null,"y":[],"kk":-1} | {"k":null,"kk":-1}
                    {"k":[],"kk":[1,"]",[2,3]]}                     | {"k":[],"kk":[1,"]",[2,3]]}
                    {"k":[{"x":1},{"createdAt":1,"k":{"k":2}}]}     | {"k":[{},{"k":{"k":2}}]}
                    {"k":1,"createdAt":2,"kk":3}                    | {"k":1}
                    """)
    void onlyTheNamedFieldsAreKept(String json, String gist) {
        assertThat(JsonGist.of(Buffer.buffer(json), List.of("k", "kk"))).isEqualTo(gist);
    }
}
