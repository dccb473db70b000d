package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.crossvenue.lab.cluster.Folders;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.awaitility.core.ThrowingRunnable;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.interactions.WheelInput;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** The installed Chromium, headless, used as a person would use it. Each step waits for the page to allow it. */
final class Browser implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    /** It warns that Selenium's DevTools bindings are missing. These tests do not use them. */
    private static final Logger DEVTOOLS_LOG = Logger.getLogger("org.openqa.selenium.devtools");

    /** Notes whether the router that served the page has failed one of its probes. */
    private static final String WATCH_PROBES = """
            {
                const real = fetch;
                window.ownRouterFailed = false;
                window.fetch = async (url, options) => {
                    if (url !== `${location.origin}/v1/status`) return real(url, options);
                    try {
                        const answer = await real(url, options);
                        const text = await answer.text();
                        ownRouterFailed ||= !answer.ok || !JSON.parse(text).serving;
                        return new Response(text, answer);
                    } catch (failure) {
                        ownRouterFailed = true;
                        throw failure;
                    }
                };
            }
            """;

    /** Chromium leaves a folder for its socket wherever its temporary files go. */
    private final Path scratch = Files.createTempDirectory("crossvenue-browser");

    private final ChromeDriver driver;

    Browser(Path downloads) throws IOException {
        DEVTOOLS_LOG.setLevel(Level.OFF);
        ChromeOptions options = new ChromeOptions()
                .setBinary(onPath("chromium"))
                .setExperimentalOption("prefs", Map.of("download.default_directory", downloads.toString()))
                .addArguments("--headless", "--window-size=1600,1000", "--disable-gpu", "--disable-quic")
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-sync");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox"); // Chromium will not start as root without it.
        }
        // Given a driver, Selenium looks for no other and downloads nothing.
        ChromeDriverService service = new ChromeDriverService.Builder()
                .usingDriverExecutable(onPath("chromedriver"))
                .withEnvironment(Map.of("TMPDIR", scratch.toString()))
                .build();
        driver = new ChromeDriver(service, options);
        driver.executeCdpCommand("Page.addScriptToEvaluateOnNewDocument", Map.of("source", WATCH_PROBES));
    }

    /** Says why it is false, because Maven does not show why a test was skipped. */
    static boolean installedOrRequired() {
        if (Boolean.getBoolean("browser.required")
                || (find("chromium").isPresent() && find("chromedriver").isPresent())) {
            return true;
        }
        System.err.println("Skipping the web console's tests: they need chromium and chromedriver on the PATH.");
        return false;
    }

    static void eventually(ThrowingRunnable step) {
        await().atMost(PATIENCE)
                .pollDelay(Duration.ZERO)
                .pollInSameThread()
                .ignoreExceptionsInstanceOf(WebDriverException.class)
                .untilAsserted(step);
    }

    void open(String url) {
        driver.get(url);
    }

    void signIn(String routerUrl, String key) {
        open(routerUrl);
        type("#key", key, Keys.ENTER);
    }

    /** Makes answers slow: those to requests like {@code "GET /v1/me"} that match are kept until {@link #release}. */
    void hold(String requests) {
        run("""
                const [real, requests] = [fetch, new RegExp(arguments[0])];
                const released = new Promise(resolve => window.release = resolve);
                window.held = 0;
                window.fetch = async (url, options) => {
                    const answer = await real(url, options);
                    if (!requests.test(`${options.method} ${new URL(url).pathname}`)) return answer;
                    const whole = new Response(await answer.blob(), answer);
                    window.held++;
                    return released.then(() => whole);
                };
                """, requests);
    }

    /** Keeps these requests from leaving, as a proxy might, until {@link #sendStalled}. The page gets no answer to them. */
    void stall(String requests, int howMany) {
        run("""
                let [real, requests, left] = [fetch, new RegExp(arguments[0]), arguments[1]];
                window.stalled = [];
                window.fetch = async (url, options) => {
                    if (!requests.test(`${options.method} ${new URL(url).pathname}`) || left-- <= 0) return real(url, options);
                    stalled.push(() => real(url, {...options, signal: null}));
                    throw new TypeError("no answer");
                };
                """, requests, howMany);
    }

    /** Returns the status that the first of the stalled requests gets. */
    long sendStalled() {
        return (Long) run("return stalled[0]().then(answer => answer.status)");
    }

    /** From the next page on, each answer takes up to this much longer. */
    void delayAnswers(int seed, int millisMax) {
        driver.executeCdpCommand(
                "Page.addScriptToEvaluateOnNewDocument", Map.of("source", """
                {
                    const real = fetch;
                    let state = %d;
                    window.fetch = async (url, options) => {
                        state = state * 48271 %% 2147483647;
                        const millis = state %% %d;
                        const answer = await real(url, options);
                        await new Promise(resolve => setTimeout(resolve, millis));
                        return answer;
                    };
                }
                """.formatted(seed, millisMax)));
    }

    void awaitHeld() {
        eventually(() -> assertThat((Long) run("return held")).isPositive());
    }

    void release() {
        run("release()");
    }

    void resize(int width, int height) {
        driver.manage().window().setSize(new Dimension(width, height));
    }

    /** Gives the page itself this size, whatever the window's frame takes. */
    void viewport(int width, int height) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
    }

    /** Waits until there are matches, and all of each can be read without scrolling. */
    void seesWhole(String selector) {
        eventually(() -> assertThat(texts(selector)).as(selector).isNotEmpty());
        eventually(() -> assertThat(run("""
                const within = (box, frame) => box.left > frame.left - 1 && box.right < frame.right + 1
                    && box.top > frame.top - 1 && box.bottom < frame.bottom + 1;
                const whole = node => {
                    const box = node.getBoundingClientRect();
                    for (let up = node.parentElement; up; up = up.parentElement) {
                        if (getComputedStyle(up).overflow !== "visible" && !within(box, up.getBoundingClientRect())) return false;
                    }
                    return node.scrollWidth <= node.clientWidth && within(box, new DOMRect(0, 0, innerWidth, innerHeight));
                };
                return [...document.querySelectorAll(arguments[0])]
                    .filter(node => node.checkVisibility() && !whole(node)).map(node => node.innerText);
                """, selector))
                .as("cut or out of view: " + selector)
                .isEqualTo(List.of()));
    }

    /** Whether the router that served this page has left a probe unanswered, or said that it was not serving. */
    boolean ownRouterFailed() {
        return (Boolean) run("return ownRouterFailed");
    }

    void back() {
        driver.navigate().back();
    }

    void reload() {
        driver.navigate().refresh();
    }

    String url() {
        return driver.getCurrentUrl();
    }

    /**
     * Clicks again if the page moved at that moment, so that the click missed or was refused. The banners keep their height
     * meanwhile: on a slow machine one comes and goes by itself, and a refused click closes the contract.
     */
    void click(String selector) {
        eventually(() -> {
            run("""
                    const banners = document.querySelector("#banners");
                    banners?.style.setProperty("height", getComputedStyle(banners).height);
                    """);
            WebElement node = onceStill(selector);
            run("""
                    window.missed = true;
                    const acts = arguments[0].matches("[data-aim]") ? "pointerdown" : "click";
                    arguments[0].addEventListener(acts, () => missed = false, {once: true});
                    """, node);
            node.click();
            assertThat(missed()).as("the click on " + selector + " missed").isFalse();
        });
    }

    private boolean missed() {
        try {
            return (Boolean) run("""
                    document.querySelector("#banners")?.style.removeProperty("height");
                    return window.missed === true;
                    """);
        } catch (WebDriverException pageIsBeingReplaced) {
            return false;
        }
    }

    void doubleClick(String selector) {
        eventually(() -> new Actions(driver).doubleClick(onceStill(selector)).perform());
    }

    /** The page ignores a press on what has just come to its place. */
    private WebElement onceStill(String selector) {
        WebElement node = driver.findElement(By.cssSelector(selector));
        assertThat(run("""
                const {x, y, width, height} = arguments[0].getBoundingClientRect();
                return import("/ui/aim.js").then(
                    aim => aim.justChanged(x + width / 2, y + height / 2), () => false);
                """, node)).as(selector + " has just moved").isEqualTo(false);
        return node;
    }

    /** Waits until it has been in its place for long enough to be picked. */
    void awaitStill(String selector) {
        eventually(() -> onceStill(selector));
    }

    /** Puts the pointer on it, and leaves it there. */
    void pointAt(String selector) {
        eventually(() -> new Actions(driver).moveToElement(onceStill(selector)).perform());
    }

    void wheel(String selector, int pixels) {
        eventually(() -> new Actions(driver)
                .scrollFromOrigin(WheelInput.ScrollOrigin.fromElement(onceStill(selector)), 0, pixels)
                .perform());
    }

    /** Presses or releases the button, wherever the pointer is. */
    void mouse(boolean down) {
        (down ? new Actions(driver).clickAndHold() : new Actions(driver).release()).perform();
    }

    /** Replaces what a field holds. */
    void type(String selector, CharSequence... keys) {
        eventually(() -> {
            driver.findElement(By.cssSelector(selector)).clear();
            driver.findElement(By.cssSelector(selector)).sendKeys(keys);
        });
    }

    /** Presses keys wherever the focus is. */
    void press(CharSequence... keys) {
        new Actions(driver).sendKeys(keys).perform();
    }

    void press(String keys, IntSupplier pauseMillis) {
        Actions actions = new Actions(driver);
        for (int at = 0; at < keys.length(); at++) {
            actions.sendKeys(keys.substring(at, at + 1)).pause(pauseMillis.getAsInt());
        }
        actions.perform();
    }

    /** What each visible match says, with its white space as single spaces. */
    List<String> texts(String selector) {
        List<?> texts = (List<?>) run("""
                return [...document.querySelectorAll(arguments[0])]
                    .filter(node => node.checkVisibility())
                    .map(node => node.innerText.replace(/\\s+/g, " ").trim())
                """, selector);
        return texts.stream().map(String.class::cast).toList();
    }

    /** Waits until something that matches the selector says all of this. */
    void sees(String selector, String... words) {
        eventually(() -> assertThat(texts(selector))
                .as(selector)
                .anySatisfy(text -> assertThat(text).contains(words)));
    }

    void seesNo(String selector) {
        eventually(() -> assertThat(texts(selector)).as(selector).isEmpty());
    }

    Object run(String script, Object... arguments) {
        return driver.executeScript(script, arguments);
    }

    /** Script errors and breaches of the content security policy. Requests fail by design, so those are left out. */
    List<String> errors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .filter(line -> !line.contains("Failed to load resource") && !line.contains("WebSocket connection"))
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
        Folders.delete(scratch);
    }

    private static File onPath(String program) {
        return find(program).orElseThrow(() -> new IllegalStateException(program + " is not on the PATH"));
    }

    private static Optional<File> find(String program) {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(folder -> new File(folder, program))
                .filter(File::canExecute)
                .findFirst();
    }
}
