package acme;

import io.crossvenue.adapter.FeedSession;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/** Acme's books. Each message has a whole book, so each begins with a reset. */
final class AcmeFeed extends LineConnection implements FeedSession {
    private final Map<String, Integer> keys = new HashMap<>();
    private final Listener router;

    AcmeFeed(Listener router) {
        this.router = router;
    }

    /** A symbol is an operator's text, and must stay one word. */
    static String escaped(String symbol) {
        return URLEncoder.encode(symbol, StandardCharsets.UTF_8);
    }

    @Override
    public void subscribe(Map<Integer, String> symbolsByKey) {
        symbolsByKey.forEach((key, symbol) -> {
            keys.put(escaped(symbol), key);
            send("WATCH " + escaped(symbol));
        });
    }

    @Override
    void connected() {
        router.opened();
    }

    @Override
    void read(String[] words) {
        if (words[0].equals("BOOK") && keys.containsKey(words[2])) {
            int key = keys.get(words[2]);
            router.reset(key, SymbolState.OPEN);
            for (int i = 3; i < words.length; i += 3) {
                router.level(key, words[i].equals("BID"), Integer.parseInt(words[i + 1]), size(words[i + 2]));
            }
        }
        router.caughtUp(Long.parseLong(words[1]));
    }

    @Override
    void ended(String why) {
        router.closed(why);
    }
}
