import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Currency;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.transform.OutputKeys;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.w3c.dom.Node;

/**
 * Settles a pacs.008 or pacs.009 message through Morrow gateways that share one key. It prints each
 * receipt on a line, and can write a pacs.002 status report. It needs Java 17 and no library.
 *
 * <p>Each UETR is a reference, so a resent message pays nothing more and gets the same receipts.
 * Every member can read a memo, so by default it holds only a digest and any deadline.
 */
public final class PayMessage {
    private static final String USAGE = """
            usage: java PayMessage.java [OPTION...] URL[,URL] TOKEN_FILE RECEIVER|BIC_FILE XML_FILE [REPORT_FILE]
            Pass the same options whenever a message is sent again, or it can be paid twice.
              --account=NAME            the paying account, which a master key requires
              --created-at=TIME         when the message was first made, which a reference window requires
              --publish-end-to-end-ids  put each EndToEndId into the memo, which every member can read""";

    public static void main(String[] allArguments) throws Exception {
        var groups = Arrays.stream(allArguments)
                .collect(Collectors.partitioningBy(argument -> argument.startsWith("--")));
        String[] arguments = groups.get(false).toArray(String[]::new);
        if (arguments.length != 4 && arguments.length != 5) {
            System.err.println(USAGE);
            System.exit(2);
        }
        var gateways = new Gateways(arguments[0], Path.of(arguments[1]), Options.parse(groups.get(true)));
        var message = Message.readFile(Path.of(arguments[3]), Receivers.createLookup(arguments[2]));
        List<Result> results = gateways.payAll(message.payments());
        for (Result result : results) {
            if (result.status() == Status.ACSC) {
                System.out.println(result.answer().source());
            } else {
                System.err.printf("%s is %s: %s%n",
                        result.payment().uetr(), result.status(), result.answer().source());
            }
        }
        if (arguments.length == 5) {
            StatusReport.writeFile(Path.of(arguments[4]), message, results);
        }
        boolean isSettled = results.stream().allMatch(result -> result.status() == Status.ACSC);
        System.exit(isSettled && !System.out.checkError() ? 0 : 1);
    }
}

/** The transaction statuses of pacs.002. */
enum Status {
    /** Settled, with a receipt. */
    ACSC,
    /**
     * Unpaid at its deadline. The same transaction with a later RjctTm, or with none, can still be paid.
     */
    RJCT,
    /** It may be paid. Never refund it or give it a new UETR. */
    PDNG
}

/**
 * {@code createdAt} is not the message's CreDtTm. A resent message can have a later one, and would
 * then be paid again once the reference window has passed.
 */
record Options(Optional<String> account, Optional<Instant> createdAt, boolean publishesEndToEndIds) {
    static Options parse(List<String> arguments) {
        Map<String, String> values = new HashMap<>();
        for (String argument : arguments) {
            Message.require(argument.matches("--(account|created-at)=.+|--publish-end-to-end-ids"),
                    argument + " is not --account=NAME, --created-at=TIME or --publish-end-to-end-ids");
            String[] parts = argument.split("=", 2);
            Message.require(values.put(parts[0], parts[parts.length - 1]) == null,
                    parts[0] + " occurs twice");
        }
        return new Options(Optional.ofNullable(values.get("--account")),
                Optional.ofNullable(values.get("--created-at")).map(OffsetDateTime::parse)
                        .map(OffsetDateTime::toInstant),
                values.containsKey("--publish-end-to-end-ids"));
    }
}

/** {@code amount} is in minor units. */
record Payment(String uetr, String endToEndId, String receiver, long amount, Currency currency,
        String memo, Optional<Instant> deadline) {
    /** Returns the fields that identify the payment, in a lookup too. */
    Map<String, Object> createLookupFields(Options options) {
        var fields = new LinkedHashMap<String, Object>(Map.of("reference", uetr));
        options.account().ifPresent(name -> fields.put("account", name));
        options.createdAt().ifPresent(time -> fields.put("created_at", time));
        return fields;
    }

    Map<String, Object> createPaymentFields(Options options) {
        var fields = createLookupFields(options);
        fields.putAll(Map.of("receiver", receiver, "amount", amount, "currency", currency, "memo", memo));
        deadline.ifPresent(time -> fields.put("expires_at_ms", time.toEpochMilli()));
        if (options.publishesEndToEndIds()) {
            fields.put("end_to_end_id", endToEndId);
        }
        return fields;
    }
}

/** {@code answer} is the receipt of a settled payment, and otherwise an error. */
record Result(Payment payment, Status status, Json answer) {}

/** Repeats each request, on one gateway after another, until its result is known. */
final class Gateways {
    private static final int BATCH_SIZE = 100;
    private static final int MAX_CONCURRENT_BATCHES = 64;
    private static final int MAX_ATTEMPT_COUNT = 30;
    private static final long RETRY_DELAY_MS = 1000;
    /** A repeat is always safe, so this can be below the gateway's own timeout. */
    private static final long REQUEST_TIMEOUT_SECONDS = 15;
    private static final Json UNKNOWN_RESULT = Json.parse("""
            {"error": "unknown_result", "message": "run the same command again"}""");

    private final HttpClient client = HttpClient.newHttpClient();
    private final AtomicInteger activeIndex = new AtomicInteger();
    private final List<URI> urls;
    private final String token;
    private final Options options;

    Gateways(String commaSeparatedUrls, Path tokenPath, Options options) throws IOException {
        this.options = options;
        urls = Arrays.stream(commaSeparatedUrls.split(","))
                .map(url -> URI.create(url.replaceFirst("/*$", "/"))).toList();
        token = Files.readString(tokenPath).replace("\uFEFF", "").strip();
        // The exception for an invalid header would quote the token.
        if (!token.matches("\\p{Graph}+")) {
            throw new IllegalArgumentException(tokenPath + " is not one line of visible ASCII");
        }
    }

    /** Returns one result for each payment, in their order. */
    List<Result> payAll(List<Payment> payments) throws InterruptedException, ExecutionException {
        var tasks = new ArrayList<Callable<List<Result>>>();
        for (int start = 0; start < payments.size(); start += BATCH_SIZE) {
            var batch = payments.subList(start, Math.min(start + BATCH_SIZE, payments.size()));
            tasks.add(() -> payBatch(batch));
        }
        var executor = Executors.newFixedThreadPool(MAX_CONCURRENT_BATCHES);
        try {
            var results = new ArrayList<Result>();
            for (var future : executor.invokeAll(tasks)) {
                results.addAll(future.get());
            }
            confirmRejections(results);
            return results;
        } finally {
            executor.shutdown();
        }
    }

    private List<Result> payBatch(List<Payment> batch) throws InterruptedException {
        Map<Payment, Result> results = new HashMap<>();
        Set<Integer> refusingIndexes = new HashSet<>();
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            int index = activeIndex.get();
            var open = batch.stream().filter(payment -> !results.containsKey(payment)).toList();
            try {
                sendBatch(urls.get(index), open, results);
            } catch (IOException | IllegalArgumentException error) {
                System.err.println(urls.get(index) + ": " + error.getMessage());
                if (error instanceof RefusedRequestException) {
                    refusingIndexes.add(index);
                }
            }
            if (results.size() == batch.size() || refusingIndexes.size() == urls.size()) {
                break;
            }
            activeIndex.compareAndSet(index, (index + 1) % urls.size());
            Thread.sleep(RETRY_DELAY_MS);
        }
        return batch.stream()
                .map(it -> results.getOrDefault(it, new Result(it, Status.PDNG, UNKNOWN_RESULT)))
                .toList();
    }

    /** Adds each answer to {@code results} that a repeat would not change. */
    private void sendBatch(URI url, List<Payment> payments, Map<Payment, Result> results)
            throws IOException, InterruptedException {
        var response = postJson(url.resolve("v1/batches"), payments.stream()
                .map(payment -> Json.formatObject(payment.createPaymentFields(options)))
                .collect(Collectors.joining(",", "{\"payments\": [", "]}")));
        int status = response.statusCode();
        if (status != 200) {
            String cause = "status " + status + ": " + response.body();
            throw status == 408 || status >= 429
                    ? new IOException(cause) : new RefusedRequestException(cause);
        }
        Map<String, Json> answers = new HashMap<>();
        Json.parse(response.body()).get("results").items()
                .forEach(answer -> answers.put(answer.get("reference").getText(), answer));
        for (Payment payment : payments) {
            classifyAnswer(payment, answers.getOrDefault(payment.uetr(), UNKNOWN_RESULT))
                    .ifPresent(result -> results.put(payment, result));
        }
    }

    private Optional<Result> classifyAnswer(Payment payment, Json answer) {
        if (answer.fields().containsKey("receipt")) {
            return Optional.of(new Result(payment, Status.ACSC, answer.get("receipt")));
        }
        return switch (answer.get("error").getText()) {
            // Another message has this UETR and may have paid it, so a person must decide.
            case "conflict" -> Optional.of(new Result(payment, Status.PDNG, answer));
            case "deadline_passed" -> Optional.of(new Result(payment, Status.RJCT, answer));
            // Only confirmRejections can rule out an earlier request.
            case "invalid_request" -> Optional.of(new Result(payment, Status.PDNG, answer));
            default -> Optional.empty();
        };
    }

    /**
     * A gateway with other limits may have sent a refused payment for an earlier request, and a restored
     * one no longer knows that. Such a transfer can be ordered until its slot ends. Limits can also be
     * lifted, so only a deadline within that slot keeps a resent message from being paid.
     */
    private void confirmRejections(List<Result> results) throws InterruptedException {
        OptionalLong firstSlotEndMs = OptionalLong.empty();
        for (int index = 0; index < results.size(); index++) {
            Result result = results.get(index);
            long deadlineMs = result.payment().deadline().map(Instant::toEpochMilli).orElse(Long.MAX_VALUE);
            while (deadlineMs < firstSlotEndMs.orElse(Long.MAX_VALUE)
                    && result.answer().get("error").getText().equals("invalid_request")) {
                var slotEndsMs = findSlotEndsIfUnpaid(result.payment());
                if (slotEndsMs.isEmpty() || deadlineMs >= slotEndsMs.get().getMax()) {
                    break;
                }
                if (firstSlotEndMs.isEmpty()) {
                    firstSlotEndMs = OptionalLong.of(slotEndsMs.get().getMax());
                    System.err.println("waiting until " + Instant.ofEpochMilli(firstSlotEndMs.getAsLong())
                            + ", when no earlier request can pay a refused transaction");
                }
                if (slotEndsMs.get().getMin() > firstSlotEndMs.getAsLong()) {
                    results.set(index, new Result(result.payment(), Status.RJCT, result.answer()));
                    break;
                }
                Thread.sleep(RETRY_DELAY_MS);
            }
        }
    }

    /** Returns the end of each gateway's current slot, if none of them knows {@code payment}. */
    private Optional<LongSummaryStatistics> findSlotEndsIfUnpaid(Payment payment)
            throws InterruptedException {
        String body = Json.formatObject(payment.createLookupFields(options));
        var slotEndsMs = new LongSummaryStatistics();
        try {
            for (URI url : urls) {
                Json answer = Json.parse(postJson(url.resolve("v1/lookups"), body).body());
                // A proxy can answer 404 too, so only the gateway's own code counts.
                if (!answer.get("error").getText().equals("not_found")) {
                    return Optional.empty();
                }
                slotEndsMs.accept(Long.parseLong(answer.get("slot_end_ms").getText()));
            }
            return Optional.of(slotEndsMs);
        } catch (IOException | IllegalArgumentException error) {
            System.err.println("cannot look up " + payment.uetr() + ": " + error.getMessage());
            return Optional.empty();
        }
    }

    private HttpResponse<String> postJson(URI uri, String body)
            throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(uri)
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body));
        // HttpRequest.timeout would not cover the body of the response.
        var response = client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
        try {
            return response.get(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException error) {
            response.cancel(true);
            throw new IOException(error);
        }
    }

    /** A wrong token or URL, which no repeat corrects. */
    private static final class RefusedRequestException extends IOException {
        private static final long serialVersionUID = 1;

        RefusedRequestException(String message) {
            super(message);
        }
    }
}

/** A message that is checked whole. {@code definition} is a name such as pacs.008.001.08. */
record Message(String id, String definition, List<Payment> payments) {
    static final String NAMESPACE_PREFIX = "urn:iso:std:iso:20022:tech:xsd:";
    /** Direct debits, returns and status reports have a UETR and an amount too. */
    private static final Map<String, String> TYPES_BY_BODY =
            Map.of("FIToFICstmrCdtTrf", "pacs.008", "FICdtTrf", "pacs.009");
    /** A resent message can differ in all others, such as its header and its InstrId. */
    private static final List<String> STABLE_PATHS = List.of("PmtId/EndToEndId", "UltmtDbtr",
            "Dbtr", "DbtrAcct", "DbtrAgt", "CdtrAgt", "Cdtr", "CdtrAcct", "UltmtCdtr", "RmtInf",
            "UndrlygCstmrCdtTrf");

    static Message readFile(Path path, UnaryOperator<String> findReceiver) throws Exception {
        Element body = findBody(Xml.readFile(path));
        String type = TYPES_BY_BODY.get(body.getLocalName());
        String namespace = String.valueOf(body.getNamespaceURI());
        require(namespace.startsWith(NAMESPACE_PREFIX + type + "."),
                "the namespace is " + namespace + ", expected " + NAMESPACE_PREFIX + type + ".*");
        var payments = new ArrayList<Payment>();
        var uetrs = new HashSet<String>();
        BigDecimal total = BigDecimal.ZERO;
        // A search among the body's children visits every transaction.
        Element header = Xml.findElement(body, "GrpHdr").orElseThrow(() -> createError("the message lacks GrpHdr"));
        for (Element transaction : Xml.listChildren(body, "CdtTrfTxInf")) {
            Payment payment = parsePayment(type, header, transaction, findReceiver);
            require(uetrs.add(payment.uetr()), "UETR " + payment.uetr() + " occurs twice");
            payments.add(payment);
            total = total.add(new BigDecimal(Xml.getText(transaction, "IntrBkSttlmAmt")));
        }
        String expectedCount = Xml.getText(body, "GrpHdr/NbOfTxs");
        require(Long.parseLong(expectedCount) == payments.size(),
                "NbOfTxs is " + expectedCount + ", but there are " + payments.size() + " CdtTrfTxInf");
        for (String name : List.of("CtrlSum", "TtlIntrBkSttlmAmt")) {
            var expectedTotal = Xml.findText(body, "GrpHdr/" + name).map(BigDecimal::new);
            require(expectedTotal.orElse(total).compareTo(total) == 0,
                    name + " differs from the sum " + total);
        }
        Xml.findElement(body, "GrpHdr/TtlIntrBkSttlmAmt").map(it -> it.getAttribute("Ccy"))
                .ifPresent(code -> require(
                        payments.stream().allMatch(it -> it.currency().getCurrencyCode().equals(code)),
                        "TtlIntrBkSttlmAmt has the currency " + code + ", and a transaction another"));
        return new Message(Xml.getText(body, "GrpHdr/MsgId"),
                namespace.substring(NAMESPACE_PREFIX.length()), payments);
    }

    private static Element findBody(Document document) {
        var bodies = new ArrayList<Element>();
        for (String name : TYPES_BY_BODY.keySet()) {
            var elements = document.getElementsByTagNameNS("*", name);
            for (int index = 0; elements.item(index) instanceof Element element; index++) {
                bodies.add(element);
            }
        }
        require(bodies.size() == 1,
                "expected one FIToFICstmrCdtTrf or FICdtTrf element, found " + bodies.size());
        // A cancellation request, a rejection or a return can quote the whole original message.
        Node root = bodies.get(0).getParentNode();
        require("Document".equals(root.getLocalName()), "the message body is not in a Document");
        checkEnvelope(document.getDocumentElement(), root,
                TYPES_BY_BODY.get(bodies.get(0).getLocalName()));
        return bodies.get(0);
    }

    /** Refuses any sign, in {@code element} and outside {@code root}, of another type than {@code type}. */
    private static void checkEnvelope(Element element, Node root, String type) {
        if (element == root) {
            return;
        }
        String namespace = String.valueOf(element.getNamespaceURI()), name = element.getLocalName();
        boolean isMessage = name.equals("Document") || (namespace.startsWith(NAMESPACE_PREFIX)
                && !namespace.substring(NAMESPACE_PREFIX.length()).matches("(head|nvlp)\\..*"));
        require(!isMessage, "the credit transfer is only quoted by a " + namespace + " message");
        if (name.equals("AppHdr")) {
            String headerType = Xml.findText(element, "MsgDefIdr")
                    .or(() -> Xml.findText(element, "MsgName")).orElse(type);
            require(headerType.startsWith(type),
                    "the credit transfer is only quoted by a " + headerType + " message");
        }
        for (Node node = element.getFirstChild(); node != null; node = node.getNextSibling()) {
            if (node instanceof Element child) {
                checkEnvelope(child, root, type);
            }
        }
    }

    private static Payment parsePayment(String type, Element header, Element transaction,
            UnaryOperator<String> findReceiver) throws Exception {
        String uetr = Xml.getText(transaction, "PmtId/UETR").toLowerCase(Locale.ROOT);
        // UUID.fromString would pad a truncated UETR, which is then another reference.
        require(uetr.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}"),
                "UETR " + uetr + " is not a UUID");
        String amount = Xml.getText(transaction, "IntrBkSttlmAmt");
        Currency currency = Currency.getInstance(
                Xml.findElement(transaction, "IntrBkSttlmAmt").orElseThrow().getAttribute("Ccy"));
        String endToEndId = Xml.getText(transaction, "PmtId/EndToEndId").replaceAll("\\s+", " ");
        require(endToEndId.matches("\\P{Cntrl}{1,35}"),
                "the EndToEndId of UETR " + uetr + " is not 1 to 35 printable characters");
        checkSettlementTerms(uetr, header, transaction);
        return new Payment(uetr, endToEndId, findReceiver.apply(describeNextAgent(header, transaction)),
                toMinorUnits(amount, currency), currency,
                type + " sha256:" + hashTransaction(uetr, transaction),
                findSettlementTime(header, transaction, "RjctTm"));
    }

    /** A transfer is final, so it must be due, and no other message may carry its funds. */
    private static void checkSettlementTerms(String uetr, Element header, Element transaction) {
        var method = Xml.findText(header, "SttlmInf/SttlmMtd");
        require(!method.equals(Optional.of("COVE")), "SttlmMtd is COVE, so a pacs.009 moves the funds");
        // A date has no time zone, so the hub's own applies. -Duser.timezone changes it.
        ZoneId zone = ZoneId.systemDefault();
        findSettlementDate(header, transaction).ifPresent(date -> require(!date.isAfter(LocalDate.now(zone)),
                "the IntrBkSttlmDt " + date + " of UETR " + uetr + " is in the future in time zone " + zone));
        findSettlementTime(header, transaction, "FrTm").ifPresent(time -> require(!time.isAfter(Instant.now()),
                "the FrTm " + time + " of UETR " + uetr + " is in the future"));
    }

    private static Optional<LocalDate> findSettlementDate(Element header, Element transaction) {
        return Xml.findText(transaction, "IntrBkSttlmDt")
                .or(() -> Xml.findText(header, "IntrBkSttlmDt"))
                .map(date -> {
                    try {
                        return LocalDate.parse(date, DateTimeFormatter.ISO_DATE);
                    } catch (DateTimeParseException error) {
                        throw createError("IntrBkSttlmDt " + date + " is not a date");
                    }
                });
    }

    /** Returns a time of SttlmTmReq on the settlement date. Both are in the message, so a rerun has the same. */
    private static Optional<Instant> findSettlementTime(Element header, Element transaction, String name) {
        return Xml.findText(transaction, "SttlmTmReq/" + name).map(time -> {
            LocalDate date = findSettlementDate(header, transaction)
                    .orElseThrow(() -> createError(name + " needs an IntrBkSttlmDt"));
            try {
                return OffsetTime.parse(time).atDate(date).toInstant();
            } catch (DateTimeParseException error) {
                throw createError(name + " " + time + " is not a time with an offset");
            }
        });
    }

    /** Returns the BIC of the next bank in the payment chain, or else all that identifies it. */
    private static String describeNextAgent(Element header, Element transaction) {
        Element agent = Xml.findElement(transaction, "InstdAgt")
                .or(() -> Xml.findElement(header, "InstdAgt"))
                .or(() -> Xml.findElement(transaction, "IntrmyAgt1"))
                .or(() -> Xml.findElement(transaction, "CdtrAgt"))
                .or(() -> Xml.findElement(transaction, "Cdtr"))
                .orElseThrow(() -> createError("a CdtTrfTxInf names no agent and no Cdtr"));
        return Xml.findText(agent, "FinInstnId/BICFI").orElseGet(() -> {
            var text = new StringBuilder();
            appendLeaves(text, "", agent);
            return text.toString().strip();
        });
    }

    /** The UETR is random, so a reader of the memo cannot test guesses at the other fields. */
    private static String hashTransaction(String uetr, Element transaction) throws Exception {
        StringBuilder text = new StringBuilder(uetr + "\n");
        for (String path : STABLE_PATHS) {
            Xml.findElement(transaction, path)
                    .ifPresent(element -> appendLeaves(text, element.getLocalName(), element));
        }
        byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
        return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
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
        require(amount.matches("[0-9]{1,18}(\\.[0-9]{0,18})?"), amount + " is not an amount");
        int digitCount = currency.getDefaultFractionDigits();
        BigDecimal value = new BigDecimal(amount).stripTrailingZeros();
        require(digitCount >= 0 && value.scale() <= digitCount,
                amount + " is not in minor units of " + currency);
        return value.movePointRight(digitCount).longValueExact();
    }

    static void require(boolean condition, String message) {
        if (!condition) {
            throw createError(message);
        }
    }

    private static IllegalArgumentException createError(String message) {
        return new IllegalArgumentException(message + "; this run has sent nothing");
    }
}

/** Maps a BIC to a Morrow address. */
final class Receivers {
    private static final String ADDRESS = "\\p{Alnum}{64,65}";
    private static final Pattern ROW =
            Pattern.compile("(\\p{Alnum}{8}|\\p{Alnum}{11})\\s*[,;\\s]\\s*(" + ADDRESS + ")");

    /** {@code source} is the address of one bank, or a file whose lines are {@code BIC,ADDRESS}. */
    static UnaryOperator<String> createLookup(String source) throws IOException {
        Map<String, String> addresses = new HashMap<>();
        if (source.matches(ADDRESS)) {
            return bic -> {
                addresses.put(normalizeBic(bic), source);
                Message.require(addresses.size() == 1, "a message to several banks needs a BIC_FILE");
                return source;
            };
        }
        for (String line : Files.readString(Path.of(source)).replace("\uFEFF", "").split("\\R")) {
            Matcher row = ROW.matcher(line.strip());
            if (!line.isBlank() && !line.matches("(?i)bic\\W+address\\s*")) {
                Message.require(row.matches(), source + ": expected BIC,ADDRESS, found " + line);
                Message.require(addresses.put(normalizeBic(row.group(1)), row.group(2)) == null,
                        source + " lists " + row.group(1) + " twice");
            }
        }
        return bic -> {
            String address = addresses.get(normalizeBic(bic));
            Message.require(address != null, source + " lacks the BIC \"" + bic + "\"");
            return address;
        };
    }

    /** A BIC without a branch code names the head office, XXX. */
    private static String normalizeBic(String bic) {
        return (bic.length() == 8 ? bic + "XXX" : bic).toUpperCase(Locale.ROOT);
    }
}

/** Writes pacs.002. */
final class StatusReport {
    private static final int MAX_INFORMATION_LENGTH = 105;

    static void writeFile(Path path, Message message, List<Result> results) throws Exception {
        var document = DocumentBuilderFactory.newDefaultNSInstance().newDocumentBuilder().newDocument();
        Element root = document.createElementNS(Message.NAMESPACE_PREFIX + "pacs.002.001.10", "Document");
        document.appendChild(root);
        Element report = Xml.addElement(root, "FIToFIPmtStsRpt");
        Element header = Xml.addElement(report, "GrpHdr");
        Xml.addText(header, "MsgId", UUID.randomUUID().toString().replace("-", ""));
        Xml.addText(header, "CreDtTm", Instant.now().truncatedTo(ChronoUnit.MILLIS).toString());
        Element original = Xml.addElement(report, "OrgnlGrpInfAndSts");
        Xml.addText(original, "OrgnlMsgId", message.id());
        Xml.addText(original, "OrgnlMsgNmId", message.definition());
        results.forEach(result -> addResult(Xml.addElement(report, "TxInfAndSts"), result));

        var transformer = TransformerFactory.newDefaultInstance().newTransformer();
        transformer.setOutputProperty(OutputKeys.INDENT, "yes");
        // A reader must never see part of a report.
        Path temporaryPath = Files.createTempFile(path.toAbsolutePath().getParent(), ".", ".tmp");
        transformer.transform(new DOMSource(document), new StreamResult(temporaryPath.toFile()));
        syncPath(temporaryPath);
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        syncPath(temporaryPath.getParent());
    }

    private static void syncPath(Path path) throws IOException {
        try (var channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static void addResult(Element transaction, Result result) {
        Xml.addText(transaction, "OrgnlEndToEndId", result.payment().endToEndId());
        Xml.addText(transaction, "OrgnlUETR", result.payment().uetr());
        Xml.addText(transaction, "TxSts", result.status().name());
        if (result.status() == Status.ACSC) {
            Xml.addText(transaction, "ClrSysRef", result.answer().get("sequence").getText());
            return;
        }
        Element reason = Xml.addElement(transaction, "StsRsnInf");
        Xml.addText(Xml.addElement(reason, "Rsn"), "Prtry", result.answer().get("error").getText());
        String text = result.answer().get("message").getText();
        for (int start = 0; start < text.length(); start += MAX_INFORMATION_LENGTH) {
            int end = Math.min(start + MAX_INFORMATION_LENGTH, text.length());
            Xml.addText(reason, "AddtlInf", text.substring(start, end));
        }
    }
}

/** A path is the local names of nested elements, separated by slashes. */
final class Xml {
    static Document readFile(Path path) throws Exception {
        DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
        // A document type could make the parser read local files.
        factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
        return factory.newDocumentBuilder().parse(path.toFile());
    }

    static List<Element> listChildren(Element parent, String name) {
        var children = new ArrayList<Element>();
        for (Node node = parent.getFirstChild(); node != null; node = node.getNextSibling()) {
            if (node instanceof Element child && child.getLocalName().equals(name)) {
                children.add(child);
            }
        }
        return children;
    }

    static Optional<Element> findElement(Element parent, String path) {
        String[] names = path.split("/", 2);
        List<Element> children = listChildren(parent, names[0]);
        Message.require(children.size() <= 1, parent.getLocalName() + " has several " + names[0]);
        Optional<Element> child = children.stream().findFirst();
        return names.length == 1 ? child : child.flatMap(it -> findElement(it, names[1]));
    }

    static Optional<String> findText(Element parent, String path) {
        return findElement(parent, path).map(element -> element.getTextContent().strip());
    }

    static String getText(Element parent, String path) {
        Optional<String> text = findText(parent, path);
        Message.require(text.isPresent(), parent.getLocalName() + " lacks " + path);
        return text.orElseThrow();
    }

    static Element addElement(Element parent, String name) {
        Element child = parent.getOwnerDocument().createElementNS(parent.getNamespaceURI(), name);
        parent.appendChild(child);
        return child;
    }

    static void addText(Element parent, String name, String text) {
        addElement(parent, name).setTextContent(text);
    }
}

/** A JSON value with its source text. The JDK has no parser, so replace this with your library. */
record Json(String source, Map<String, Json> fields, List<Json> items) {
    private static final Json NULL = new Json("null", Map.of(), List.of());
    private static final Pattern TOKEN = Pattern.compile(
            "\\G[\\s,:]*+(\"(?:[^\"\\\\]++|\\\\.)*+\"|[\\[\\]{}]|[-+.\\w]++)");

    static Json parse(String text) {
        Matcher tokens = TOKEN.matcher(text);
        readToken(tokens);
        return readValue(text, tokens);
    }

    /** Each value that is no {@code Long} becomes a string. */
    static String formatObject(Map<String, Object> fields) {
        return fields.entrySet().stream()
                .map(field -> formatValue(field.getKey()) + ":" + formatValue(field.getValue()))
                .collect(Collectors.joining(",", "{", "}"));
    }

    private static String formatValue(Object value) {
        if (value instanceof Long) {
            return value.toString();
        }
        return value.toString().chars()
                .mapToObj(unit -> unit < ' ' || unit > '~' || unit == '"' || unit == '\\'
                        ? "\\u%04x".formatted(unit) : Character.toString(unit))
                .collect(Collectors.joining("", "\"", "\""));
    }

    Json get(String name) {
        return fields.getOrDefault(name, NULL);
    }

    /** Returns a number, or a string without its quotes. Escape sequences are not decoded. */
    String getText() {
        return source.startsWith("\"") ? source.substring(1, source.length() - 1) : source;
    }

    /** Reads the value that starts with the current token. */
    private static Json readValue(String text, Matcher tokens) {
        int start = tokens.start(1);
        var fields = new HashMap<String, Json>();
        var items = new ArrayList<Json>();
        while (text.charAt(start) == '{' && !readToken(tokens).equals("}")) {
            String name = readValue(text, tokens).getText();
            readToken(tokens);
            fields.put(name, readValue(text, tokens));
        }
        while (text.charAt(start) == '[' && !readToken(tokens).equals("]")) {
            items.add(readValue(text, tokens));
        }
        return new Json(text.substring(start, tokens.end()), fields, items);
    }

    private static String readToken(Matcher tokens) {
        if (!tokens.find()) {
            throw new IllegalArgumentException("the response is truncated or is not JSON");
        }
        return tokens.group(1);
    }
}
