import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Currency;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import javax.xml.parsers.DocumentBuilderFactory;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.w3c.dom.Node;

/**
 * Settles a pacs.008 message with one transaction through a Morrow gateway, and prints the receipt.
 *
 * <p>The UETR is the reference, so a resent message pays nothing more and gets the same receipt.
 * Every member can read a memo, so it holds only a digest. It needs Java 17 or newer.
 */
public final class PayMessage {
    private static final int MAX_ATTEMPT_COUNT = 30;
    private static final String NAMESPACE_PREFIX = "urn:iso:std:iso:20022:tech:xsd:pacs.008.";
    /** A resent message can differ in all others, such as its header and its InstrId. */
    private static final List<String> STABLE_ELEMENTS = List.of("EndToEndId", "UltmtDbtr", "Dbtr",
            "DbtrAcct", "DbtrAgt", "CdtrAgt", "Cdtr", "CdtrAcct", "UltmtCdtr", "RmtInf");

    public static void main(String[] arguments) throws Exception {
        if (arguments.length != 4 || !arguments[2].matches("\\p{Alnum}{64,65}")) {
            System.err.println("usage: java PayMessage.java URL TOKEN_FILE RECEIVER XML_FILE");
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
        byte[] digest = hashTransaction(uetr, getOnlyElement(document, "CdtTrfTxInf"));
        String body = """
                {"reference": "%s", "receiver": "%s", "amount": %s, "currency": "%s",
                 "memo": "pacs.008 sha256:%s"}"""
                .formatted(uetr, arguments[2],
                        toMinorUnits(amount.getTextContent().strip(), currency),
                        currency, HexFormat.of().formatHex(digest));
        URI uri = URI.create(arguments[0].replaceFirst("/*$", "/")).resolve("v1/payments");
        System.out.println(sendWithRetries(HttpRequest.newBuilder(uri)
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .timeout(Duration.ofSeconds(90))
                .POST(HttpRequest.BodyPublishers.ofString(body))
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
                // The body of a 409 says whether the UETR is paid, and has that receipt.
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

    /** The UETR is random, so a reader of the memo cannot test guesses at the other fields. */
    private static byte[] hashTransaction(UUID uetr, Element transaction) throws Exception {
        StringBuilder text = new StringBuilder(uetr + "\n");
        for (String name : STABLE_ELEMENTS) {
            if (transaction.getElementsByTagNameNS("*", name).item(0) instanceof Element element) {
                appendLeaves(text, name, element);
            }
        }
        byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
        return MessageDigest.getInstance("SHA-256").digest(bytes);
    }

    /** Appends a line such as {@code Cdtr/Nm=Example Seller} for each element without children. */
    private static void appendLeaves(StringBuilder text, String path, Element element) {
        if (element.getElementsByTagName("*").getLength() == 0) {
            String value = element.getTextContent().strip().replaceAll("\\s+", " ");
            text.append(path).append('=').append(value).append('\n');
        }
        for (Node node = element.getFirstChild(); node != null; node = node.getNextSibling()) {
            if (node instanceof Element child) {
                appendLeaves(text, path + "/" + child.getLocalName(), child);
            }
        }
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
