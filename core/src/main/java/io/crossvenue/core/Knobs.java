package io.crossvenue.core;

/** Settings under trial, from system properties. Each default is the untuned behaviour. */
public final class Knobs {
    public static final double ASK_Q = of("askQ", 0.9);
    public static final double ASK_LAG = of("askLag", 1);
    public static final double ASK_FIXED_MS = of("askFixed", 0);
    public static final double TARGET_MS = of("target", 0);
    public static final double BEHIND = of("behind", 0.3);
    public static final double AGAIN = of("again", 1);
    public static final double WINDOW_TIMES = of("winK", 2);
    public static final double WINDOW_MS = of("winC", 20);
    public static final double SLACK_FIRST = of("slack1", -1);
    public static final double SLACK_LATER = of("slackN", -1);
    public static final double OVER = of("over", 0);
    public static final double LAMBDA_FIRST = of("lam1", 0);
    public static final double LAMBDA_LATER = of("lamN", 0);
    public static final double LATE_PENALTY = of("latePen", 0);
    public static final double STICKY = of("sticky", 0);
    public static final double REST_FEE = of("restFee", 0);
    public static final double BY_SLOWNESS = of("bySlow", 0);
    public static final double SHIELDED = of("shielded", 0);
    public static final double NO_REST = of("noRest", 0);
    public static final double REST_SLOW = of("restSlow", 0);
    public static final double NO_GONE = of("noGone", 0);
    public static final double CLAIM = of("claim", 1);

    public static final double DELAY_CENTS = of("K", 0);
    public static final double HANDICAP_MAX = of("cap", 99);
    public static final double SLACK_CENTS = of("slackK", 0);
    public static final double LINGER_PER_MS = of("per", 0);
    public static final double LINGER_MAX = of("lingerMax", 100);
    public static final double WHOLE = of("whole", 1);

    private Knobs() {}

    private static double of(String name, double otherwise) {
        return Double.parseDouble(System.getProperty("knob." + name, Double.toString(otherwise)));
    }
}
