// Turns card events on standard input into ledger writes. See ../README.md.
package main

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"strings"

	"github.com/gomodule/redigo/redis"
)

const (
	daySeconds             = 86400
	holdSeconds            = 7 * daySeconds
	maxDailyAuthorizations = "20"
)

var fieldCounts = map[string]int{
	"authorize": 5, "increment": 4, "capture": 6, "refund": 8, "void": 3,
}

// strings.Fields would also split at the UTF-8 forms of other spaces, within a binary ID.
func isASCIISpace(character rune) bool {
	return strings.ContainsRune(" \t\n\v\f\r", character)
}

// An amount is at least 1, so a fee of 0 has no operation.
func appendFeeTransfer(words []string, payer, payee, fee string) []string {
	if strings.Trim(fee, "0") == "" {
		return words
	}
	return append(words, "TRANSFER", payer, payee, fee)
}

// The event's ID is the request ID, so an event that is delivered twice takes effect once.
func buildCommand(event string) ([]string, error) {
	fields := strings.FieldsFunc(event, isASCIISpace)
	if len(fields) == 0 || len(fields) != fieldCounts[fields[0]] {
		return nil, fmt.Errorf("unknown event type or wrong field count: %s", event)
	}
	switch eventType, id := fields[0], fields[1]; eventType {
	case "authorize":
		customer, amount := fields[2], fields[3]
		time, err := strconv.ParseUint(fields[4], 10, 63)
		return []string{"LEDGER.TRANSACTION", id,
			"INCREMENT", "daily:" + customer, fmt.Sprint(time / daySeconds), "1", maxDailyAuthorizations,
			"HOLD", customer, amount, "EXPIRESAT", fmt.Sprint(time + holdSeconds)}, err
	case "increment":
		return []string{"LEDGER.ADJUSTHOLD", id, fields[2], fields[3]}, nil
	case "capture":
		holdID, merchant, amount, fee := fields[2], fields[3], fields[4], fields[5]
		words := []string{"LEDGER.TRANSACTION", id, "CAPTURE", holdID, amount, "TO", merchant, "KEEP"}
		return appendFeeTransfer(words, merchant, "fees", fee), nil
	case "refund":
		captureID, capturedAmount := fields[2], fields[3]
		customer, merchant, amount, fee := fields[4], fields[5], fields[6], fields[7]
		words := []string{"LEDGER.TRANSACTION", id,
			"INCREMENT", "refunds:" + captureID, "0", amount, capturedAmount}
		words = appendFeeTransfer(words, "fees", merchant, fee)
		return append(words, "TRANSFER", merchant, customer, amount), nil
	default: // void
		return []string{"LEDGER.RELEASE", id, fields[2]}, nil
	}
}

func main() {
	client := NewClient()
	reader := bufio.NewReader(os.Stdin)
	for {
		event, err := reader.ReadString('\n')
		switch {
		case err == io.EOF && event == "":
			return
		case err == io.EOF: // The last field may be truncated.
			log.Fatalf("the input ends within an event: %s", event)
		case err != nil:
			log.Fatal(err)
		}
		words, err := buildCommand(event)
		if err != nil {
			log.Fatal(err)
		}
		reply, err := redis.Values(client.RunCommand(words))
		if err != nil {
			log.Fatal(err)
		}
		reply[1] = string(reply[1].([]byte))
		if _, err := fmt.Println(reply...); err != nil {
			log.Fatal(err)
		}
	}
}
