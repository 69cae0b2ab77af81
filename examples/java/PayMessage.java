import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Currency;
import java.util.HexFormat;
import java.util.UUID;
import javax.xml.parsers.DocumentBuilderFactory;
import org.w3c.dom.Document;
import org.w3c.dom.Element;

/**
 * Settles a pacs.008 message with one transaction through a Morrow gateway, and prints the receipt.
 *
 * <p>The UETR is the reference, so running this again pays nothing more. Every member can read a
 * memo, so it holds only the message's digest. It needs Java 17 or newer.
 */
public final class PayMessage {
    private static final int MAX_ATTEMPT_COUNT = 30;
    private static final String NAMESPACE_PREFIX = "urn:iso:std:iso:20022:tech:xsd:pacs.008.";

    public static void main(String[] arguments) throws Exception {
        if (arguments.length != 4 || !arguments[2].matches("\\p{XDigit}{64}")) {
            System.err.println("usage: java PayMessage.java URL TOKEN_FILE RECEIVER_KEY XML_FILE");
            System.exit(2);
        }
        String token = Files.readString(Path.of(arguments[1])).replace("\uFEFF", "").strip();
        // The exception for an invalid header would quote the token.
        if (!token.matches("\\p{Graph}+")) {
            throw new IllegalArgumentException(arguments[1] + " is not one line of visible ASCII");
        }
        byte[] message = Files.readAllBytes(Path.of(arguments[3]));
        Document document = parseMessage(message);
        checkMessageType(document);
        UUID uetr = UUID.fromString(getOnlyElement(document, "UETR").getTextContent().strip());
        Element amount = getOnlyElement(document, "IntrBkSttlmAmt");
        Currency currency = Currency.getInstance(amount.getAttribute("Ccy"));
        byte[] digest = MessageDigest.getInstance("SHA-256").digest(message);
        String body = """
                {"receiver": "%s", "amount": %s, "currency": "%s", "memo": "pacs.008 sha256:%s"}"""
                .formatted(arguments[2], toMinorUnits(amount.getTextContent().strip(), currency),
                        currency, HexFormat.of().formatHex(digest));
        URI uri = URI.create(arguments[0].replaceFirst("/*$", "/")).resolve("v1/payments/" + uetr);
        System.out.println(sendWithRetries(HttpRequest.newBuilder(uri)
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .timeout(Duration.ofSeconds(90))
                .PUT(HttpRequest.BodyPublishers.ofString(body))
                .build()));
    }

    /** Repeats {@code request} while its result is unknown, and returns the receipt. */
    private static String sendWithRetries(HttpRequest request) throws InterruptedException {
        HttpClient client = HttpClient.newHttpClient();
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            try {
                var response = client.send(request, HttpResponse.BodyHandlers.ofString());
                int status = response.statusCode();
                if (status == 200) {
                    return response.body();
                }
                if (status != 408 && status != 429 && status < 500) {
                    throw new IllegalStateException("status " + status + ": " + response.body());
                }
                System.err.println(response.body());
            } catch (IOException error) {
                System.err.println(error);
            }
            Thread.sleep(1000);
        }
        throw new IllegalStateException("the result is unknown; run the same command again");
    }

    private static long toMinorUnits(String amount, Currency currency) {
        int digitCount = currency.getDefaultFractionDigits();
        BigDecimal value = new BigDecimal(amount).stripTrailingZeros();
        if (digitCount < 0 || value.scale() > digitCount) {
            throw new IllegalArgumentException(amount + " is not in minor units of " + currency);
        }
        return value.movePointRight(digitCount).longValueExact();
    }

    private static Document parseMessage(byte[] message) throws Exception {
        DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
        // A document type could make the parser read local files.
        factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
        return factory.newDocumentBuilder().parse(new ByteArrayInputStream(message));
    }

    /** Direct debits, returns and status reports have a UETR and an amount too. */
    private static void checkMessageType(Document document) {
        Element body = getOnlyElement(document, "FIToFICstmrCdtTrf");
        String namespace = String.valueOf(body.getNamespaceURI());
        if (!namespace.startsWith(NAMESPACE_PREFIX)) {
            throw new IllegalArgumentException(
                    "the namespace is " + namespace + ", expected " + NAMESPACE_PREFIX + "*");
        }
        Element transaction = getOnlyElement(document, "CdtTrfTxInf");
        if (transaction.getParentNode() != body
                || getOnlyElement(document, "IntrBkSttlmAmt").getParentNode() != transaction
                || getOnlyElement(document, "UETR").getParentNode().getParentNode() != transaction) {
            throw new IllegalArgumentException("UETR or IntrBkSttlmAmt is outside the credit transfer");
        }
    }

    private static Element getOnlyElement(Document document, String name) {
        var elements = document.getElementsByTagNameNS("*", name);
        if (elements.getLength() != 1) {
            throw new IllegalArgumentException(
                    "expected one " + name + " element, found " + elements.getLength());
        }
        return (Element) elements.item(0);
    }
}
