import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Turns card events on standard input into ledger writes. See ../README.md. */
final class CardService {
  // Maps each byte to one character and back, so that IDs and accounts stay binary strings.
  private static final Charset EVENT_CHARSET = StandardCharsets.ISO_8859_1;
  private static final long DAY_SECONDS = 86400;
  private static final long HOLD_SECONDS = 7 * DAY_SECONDS;
  private static final String MAX_DAILY_AUTHORIZATIONS = "20";
  private static final long MAX_TIME = 99_999_999_999L; // A time in milliseconds exceeds it.
  private static final CidrelClient CLIENT = new CidrelClient();

  private static List<?> runCommand(List<String> words) throws InterruptedException {
    return (List<?>) CLIENT.runCommand(
        words.stream().map(word -> word.getBytes(EVENT_CHARSET)).collect(Collectors.toList()));
  }

  private static long parseInteger(String name, String field, long maximum) {
    if (!field.matches("[0-9]+")
        || new BigInteger(field).compareTo(BigInteger.valueOf(maximum)) > 0) {
      throw new IllegalArgumentException(
          name + " must be a decimal integer from 0 to " + maximum + ", but is " + field);
    }
    return Long.parseLong(field);
  }

  /** The event's ID is the request ID, so an event that is delivered twice takes effect once. */
  private static List<String> buildCommand(String event) throws InterruptedException {
    String[] fields = event.replaceFirst("^\\s+", "").split("\\s+");
    switch (fields[0] + "/" + fields.length) {
      case "authorize/5":
        return buildAuthorization(
            fields[1], fields[2], fields[3], parseInteger("TIME", fields[4], MAX_TIME));
      case "increment/4":
        return List.of("LEDGER.ADJUSTHOLD", fields[1], fields[2], fields[3]);
      case "capture/6":
        return buildCapture(fields[1], fields[2], fields[3], fields[4], fields[5]);
      case "refund/8":
        return buildRefund(
            fields[1], fields[2], fields[3], fields[4], fields[5], fields[6], fields[7]);
      case "void/3":
        return List.of("LEDGER.RELEASE", fields[1], fields[2]);
      case "close-day/4":
        return List.of("LEDGER.TRANSACTION", fields[1], "DELETECOUNTER",
            formatDailyCounter(fields[2], parseInteger("TIME", fields[3], MAX_TIME)));
      case "close-capture/3":
        return buildCaptureClose(fields[1], fields[2]);
      default:
        throw new IllegalArgumentException("unknown event type or wrong field count: " + event);
    }
  }

  /** Events may arrive out of order, so each day has its own counter. */
  private static String formatDailyCounter(String customer, long time) {
    return time / DAY_SECONDS + ":" + customer;
  }

  private static List<String> buildAuthorization(
      String id, String customer, String amount, long time) {
    return List.of("LEDGER.TRANSACTION", id,
        "INCREMENT", formatDailyCounter(customer, time), "0", "1", MAX_DAILY_AUTHORIZATIONS,
        "HOLD", customer, amount, "EXPIRESAT", Long.toString(time + HOLD_SECONDS));
  }

  private static List<String> buildCapture(
      String id, String holdId, String merchant, String amount, String fee) {
    List<String> words = new ArrayList<>(
        List.of("LEDGER.TRANSACTION", id, "CAPTURE", holdId, amount, "TO", merchant, "KEEP"));
    words.addAll(buildFeeOperations(fee,
        "TRANSFER", merchant, "fees", fee, "INCREMENT", "fee:" + id, "0", fee, fee));
    words.addAll(List.of("INCREMENT", "capture:" + id, "0", amount, amount));
    return words;
  }

  private static List<String> buildCaptureClose(String id, String captureId) {
    List<String> words = new ArrayList<>(List.of("LEDGER.TRANSACTION", id));
    for (String prefix : List.of("capture:", "fee:", "refunds:", "rebates:")) {
      words.addAll(List.of("DELETECOUNTER", prefix + captureId));
    }
    return words;
  }

  private static long readCounterTotal(String counter) throws InterruptedException {
    return (Long) runCommand(List.of("LEDGER.GETCOUNTER", counter)).get(3);
  }

  /** Returns the limits of the entry's first two operations, or 0 for one that is no INCREMENT. */
  private static List<String> readLoggedLimits(String position) throws InterruptedException {
    List<?> entry = (List<?>) runCommand(List.of("LOG.READ", position, "1")).get(0);
    List<?> words = (List<?>) entry.get(1);
    List<String> limits = new ArrayList<>();
    for (int index : List.of(2, 7)) {
      boolean isIncrement =
          words.size() > index + 4 && formatValue(words.get(index)).equals("INCREMENT");
      limits.add(isIncrement ? formatValue(words.get(index + 4)) : "0");
    }
    return limits;
  }

  /** The limits are the counters of the capture, which are 0 unless it was approved. */
  private static List<String> buildRefund(String id, String captureId, String capturedAmount,
      String customer, String merchant, String amount, String fee) throws InterruptedException {
    long statedAmount = parseInteger("CAPTURED_AMOUNT", capturedAmount, Long.MAX_VALUE);
    long paidAmount = readCounterTotal("capture:" + captureId);
    long limit = Math.min(statedAmount, paidAmount);
    long paidFee = readCounterTotal("fee:" + captureId);
    boolean lacksCounter = paidAmount == 0 || (paidFee == 0 && hasFee(fee));
    List<String> limits = List.of(Long.toString(limit), Long.toString(paidFee));
    // A refund that preceded its capture or the close of that had other limits. With those, a
    // redelivery gets its reply, and any other event with this ID still gets IDCONFLICT.
    List<?> earlierReply = runCommand(List.of("REQUEST.GET", id));
    if (earlierReply != null
        && (formatValue(earlierReply.get(1)).equals("limit_exceeded") || lacksCounter)) {
      try {
        limits = readLoggedLimits(formatValue(earlierReply.get(0)));
      } catch (RuntimeException error) {
        if (!String.valueOf(error.getMessage()).contains("TRIMMED")) {
          throw error;
        }
        return List.of("REQUEST.GET", id); // Only the reply remains.
      }
    }
    List<String> words = new ArrayList<>(List.of("LEDGER.TRANSACTION", id,
        "INCREMENT", "refunds:" + captureId, "0", amount, limits.get(0)));
    words.addAll(buildFeeOperations(fee,
        "INCREMENT", "rebates:" + captureId, "0", fee, limits.get(1),
        "TRANSFER", "fees", merchant, fee));
    words.addAll(List.of("TRANSFER", merchant, customer, amount));
    return words;
  }

  private static boolean hasFee(String fee) {
    return !fee.matches("0+");
  }

  /** An amount is at least 1, so a fee of 0 has no operation. */
  private static List<String> buildFeeOperations(String fee, String... operations) {
    return hasFee(fee) ? List.of(operations) : List.of();
  }

  /** Returns null at the end. The last field of an unterminated line may be truncated. */
  private static String readEvent(InputStream input) throws IOException {
    StringBuilder event = new StringBuilder();
    for (int value = input.read(); value != '\n'; value = input.read()) {
      if (value < 0 && event.length() == 0) {
        return null;
      } else if (value < 0) {
        throw new IOException("the input ends within an event: " + event);
      }
      event.append((char) value);
    }
    return event.toString();
  }

  private static String formatValue(Object value) {
    return value instanceof byte[]
        ? new String((byte[]) value, StandardCharsets.UTF_8) : value.toString();
  }

  public static void main(String[] arguments) throws InterruptedException, IOException {
    for (String event = readEvent(System.in); event != null; event = readEvent(System.in)) {
      List<?> reply = runCommand(buildCommand(event));
      System.out.println(
          reply.stream().map(CardService::formatValue).collect(Collectors.joining(" ")));
      if (System.out.checkError()) {
        throw new IOException("cannot write the reply to standard output");
      }
    }
  }
}
