import java.net.URI;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import javax.net.ssl.SSLParameters;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisException;

/** Retries commands across the proxies in CIDREL_PROXIES, one command at a time. */
final class CidrelClient {
  // Any other error reply would recur until the command, the credentials or the cluster changes.
  private static final Pattern RETRYABLE_REPLY =
      Pattern.compile("TIMEOUT|OVERLOADED|NOSPACE|ERR max number of clients");
  // The library's error for any other URL may quote its password.
  private static final Pattern VALID_URL =
      Pattern.compile("rediss?://(([\\w.~!$&'()*+;=:@-]|%[0-9A-Fa-f]{2})*@)?"
          + "([\\w.-]+|\\[[0-9A-Fa-f:.]+\\])(:\\d+)?(/\\d*)?(\\?[^@]*)?");
  private static final long RETRY_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(1);
  private static final int CONNECT_TIMEOUT_MS = 1000;
  // Longer than proxy.request_timeout_ms, so that it fires only for a dead proxy.
  private static final int SOCKET_TIMEOUT_MS = 10_000;
  private static final int FIRST_BACKOFF_MS = 10;
  private static final int MAX_BACKOFF_MS = 1000;

  private final String[] urls =
      System.getenv().getOrDefault("CIDREL_PROXIES", "redis://127.0.0.1:7400").split(",");
  private final Random random = new Random();
  private int proxyIndex = random.nextInt(urls.length);
  private Jedis connection;

  CidrelClient() {
    for (String url : urls) {
      if (!VALID_URL.matcher(url).matches()) {
        throw new IllegalArgumentException(
            "CIDREL_PROXIES has a malformed URL; percent-encode special characters in a password");
      }
    }
  }

  /**
   * Sends the same words, and so the same request ID, until a reply is not an error. After an
   * exception the outcome is unknown: retry later with the same ID, or send REQUEST.CANCEL.
   */
  Object runCommand(List<byte[]> words) throws InterruptedException {
    long startNs = System.nanoTime();
    for (int backoffMs = FIRST_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      try {
        return runAttempt(words);
      } catch (JedisException error) {
        closeConnection();
        boolean isRetryable = error instanceof JedisConnectionException
            || RETRYABLE_REPLY.matcher(error.getMessage()).lookingAt();
        if (!isRetryable || System.nanoTime() - startNs >= RETRY_TIMEOUT_NS) {
          throw error;
        }
      }
      proxyIndex = (proxyIndex + 1) % urls.length;
      // Jitter keeps the clients of a failed proxy from retrying all at once.
      Thread.sleep(random.nextInt(backoffMs));
    }
  }

  private Object runAttempt(List<byte[]> words) {
    if (connection == null) {
      // By default the library accepts a trusted certificate of any host.
      SSLParameters tlsParameters = new SSLParameters();
      tlsParameters.setEndpointIdentificationAlgorithm("HTTPS");
      connection = new Jedis(URI.create(urls[proxyIndex]), CONNECT_TIMEOUT_MS, SOCKET_TIMEOUT_MS,
          null, tlsParameters, null);
    }
    return connection.sendCommand(
        () -> words.get(0), words.subList(1, words.size()).toArray(byte[][]::new));
  }

  private void closeConnection() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (JedisConnectionException expected) {
      // Flushing a broken connection fails, and Jedis closes the socket regardless.
    }
    connection = null;
  }
}
