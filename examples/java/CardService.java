import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Scanner;
import java.util.stream.Collectors;

/** Turns card events on standard input into ledger writes. See ../README.md. */
final class CardService {
  /** The event's ID is the request ID, so an event that is delivered twice takes effect once. */
  private static List<String> buildCommand(String event) {
    String[] fields = event.trim().split("\\s+");
    switch (fields[0] + "/" + fields.length) {
      case "authorize/4":
        return List.of("LEDGER.HOLD", fields[1], fields[2], fields[3]);
      case "increment/4":
        return List.of("LEDGER.ADJUSTHOLD", fields[1], fields[2], fields[3]);
      case "capture/6":
        return buildCapture(fields[1], fields[2], fields[3], fields[4], fields[5]);
      case "refund/6":
        return buildRefund(fields[1], fields[2], fields[3], fields[4], fields[5]);
      case "void/3":
      case "expire/3":
        return List.of("LEDGER.RELEASE", fields[1], fields[2], "MEMO", fields[0]);
      default:
        throw new IllegalArgumentException("unknown event type or wrong field count: " + event);
    }
  }

  private static List<String> buildCapture(
      String id, String holdId, String merchant, String amount, String fee) {
    return List.of("LEDGER.TRANSACTION", id, "CAPTURE", holdId, amount, "TO", merchant, "KEEP",
        "TRANSFER", merchant, "fees", fee);
  }

  private static List<String> buildRefund(
      String id, String customer, String merchant, String amount, String fee) {
    return List.of("LEDGER.TRANSACTION", id, "TRANSFER", "fees", merchant, fee,
        "TRANSFER", merchant, customer, amount);
  }

  private static String formatValue(Object value) {
    return value instanceof byte[]
        ? new String((byte[]) value, StandardCharsets.UTF_8) : value.toString();
  }

  public static void main(String[] arguments) throws InterruptedException {
    CidrelClient client = new CidrelClient();
    Scanner input = new Scanner(System.in, StandardCharsets.UTF_8);
    while (input.hasNextLine()) {
      List<?> reply = (List<?>) client.runCommand(buildCommand(input.nextLine()));
      System.out.println(
          reply.stream().map(CardService::formatValue).collect(Collectors.joining(" ")));
    }
  }
}
