// Turns card events on standard input into ledger writes. See ../README.md.
package main

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/gomodule/redigo/redis"
)

const (
	daySeconds             = 86400
	holdSeconds            = 7 * daySeconds
	maxDailyAuthorizations = "20"
	maxTime                = 1e11 - 1 // A time in milliseconds exceeds it.
)

var fieldCounts = map[string]int{
	"authorize": 5, "increment": 4, "capture": 6, "refund": 8, "void": 3,
	"close-day": 4, "close-capture": 3,
}

var captureCounterPrefixes = []string{"capture:", "fee:", "refunds:", "rebates:"}

// Events may arrive out of order, so each day has its own counter.
func formatDailyCounter(customer string, seconds uint64) string {
	return fmt.Sprintf("%d:%s", seconds/daySeconds, customer)
}

// strings.Fields would also split at the UTF-8 forms of other spaces, within a binary ID.
func isASCIISpace(character rune) bool {
	return strings.ContainsRune(" \t\n\v\f\r", character)
}

func hasFee(fee string) bool {
	return strings.Trim(fee, "0") != ""
}

// An amount is at least 1, so a fee of 0 has no operation.
func appendFeeOperations(words []string, fee string, operations ...string) []string {
	if !hasFee(fee) {
		return words
	}
	return append(words, operations...)
}

func parseInteger(name, field string, maximum uint64) (uint64, error) {
	value, err := strconv.ParseUint(field, 10, 64)
	if err != nil || value > maximum {
		return 0, fmt.Errorf("%s must be a decimal integer from 0 to %d, but is %q",
			name, maximum, field)
	}
	return value, nil
}

func readCounterTotal(client *Client, counter string) (uint64, error) {
	reply, err := redis.Values(client.RunCommand([]string{"LEDGER.GETCOUNTER", counter}))
	if err != nil {
		return 0, err
	}
	return redis.Uint64(reply[3], nil)
}

// Returns the limits of the entry's first two operations, or 0 for one that is no INCREMENT.
func readLoggedLimits(client *Client, position int64) ([]string, error) {
	entries, err := redis.Values(client.RunCommand([]string{"LOG.READ", fmt.Sprint(position), "1"}))
	if err != nil {
		return nil, err
	}
	words, err := redis.Strings(entries[0].([]any)[1], nil)
	limits := []string{"0", "0"}
	for operation, index := range []int{2, 7} {
		if len(words) > index+4 && words[index] == "INCREMENT" {
			limits[operation] = words[index+4]
		}
	}
	return limits, err
}

// The limits are the counters of the capture, which are 0 unless it was approved.
func buildRefund(client *Client, fields []string) ([]string, error) {
	id, captureID := fields[1], fields[2]
	customer, merchant, amount, fee := fields[4], fields[5], fields[6], fields[7]
	limit, err := parseInteger("CAPTURED_AMOUNT", fields[3], math.MaxInt64)
	if err != nil {
		return nil, err
	}
	paidAmount, err := readCounterTotal(client, "capture:"+captureID)
	if err != nil {
		return nil, err
	}
	paidFee, err := readCounterTotal(client, "fee:"+captureID)
	if err != nil {
		return nil, err
	}
	lacksCounter := paidAmount == 0 || (paidFee == 0 && hasFee(fee))
	if paidAmount < limit {
		limit = paidAmount
	}
	limits := []string{fmt.Sprint(limit), fmt.Sprint(paidFee)}
	// A refund that preceded its capture or the close of that had other limits. With those, a
	// redelivery gets its reply, and any other event with this ID still gets IDCONFLICT.
	earlierReply, err := redis.Values(client.RunCommand([]string{"REQUEST.GET", id}))
	if err == nil && (string(earlierReply[1].([]byte)) == "limit_exceeded" || lacksCounter) {
		limits, err = readLoggedLimits(client, earlierReply[0].(int64))
		if err != nil && strings.Contains(err.Error(), "TRIMMED") {
			return []string{"REQUEST.GET", id}, nil // Only the reply remains.
		}
	}
	if err != nil && err != redis.ErrNil {
		return nil, err
	}
	words := []string{"LEDGER.TRANSACTION", id,
		"INCREMENT", "refunds:" + captureID, "0", amount, limits[0]}
	words = appendFeeOperations(words, fee,
		"INCREMENT", "rebates:"+captureID, "0", fee, limits[1],
		"TRANSFER", "fees", merchant, fee)
	return append(words, "TRANSFER", merchant, customer, amount), nil
}

// The event's ID is the request ID, so an event that is delivered twice takes effect once.
func buildCommand(client *Client, event string) ([]string, error) {
	fields := strings.FieldsFunc(event, isASCIISpace)
	if len(fields) == 0 || len(fields) != fieldCounts[fields[0]] {
		return nil, fmt.Errorf("unknown event type or wrong field count: %s", event)
	}
	switch eventType, id := fields[0], fields[1]; eventType {
	case "authorize":
		customer, amount := fields[2], fields[3]
		time, err := parseInteger("TIME", fields[4], maxTime)
		return []string{"LEDGER.TRANSACTION", id,
			"INCREMENT", formatDailyCounter(customer, time), "0", "1", maxDailyAuthorizations,
			"HOLD", customer, amount, "EXPIRESAT", fmt.Sprint(time + holdSeconds)}, err
	case "increment":
		return []string{"LEDGER.ADJUSTHOLD", id, fields[2], fields[3]}, nil
	case "capture":
		holdID, merchant, amount, fee := fields[2], fields[3], fields[4], fields[5]
		words := []string{"LEDGER.TRANSACTION", id, "CAPTURE", holdID, amount, "TO", merchant, "KEEP"}
		words = appendFeeOperations(words, fee,
			"TRANSFER", merchant, "fees", fee, "INCREMENT", "fee:"+id, "0", fee, fee)
		return append(words, "INCREMENT", "capture:"+id, "0", amount, amount), nil
	case "refund":
		return buildRefund(client, fields)
	case "close-day":
		time, err := parseInteger("TIME", fields[3], maxTime)
		return []string{"LEDGER.TRANSACTION", id,
			"DELETECOUNTER", formatDailyCounter(fields[2], time)}, err
	case "close-capture":
		words := []string{"LEDGER.TRANSACTION", id}
		for _, prefix := range captureCounterPrefixes {
			words = append(words, "DELETECOUNTER", prefix+fields[2])
		}
		return words, nil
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
		words, err := buildCommand(client, event)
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
