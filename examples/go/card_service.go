// Turns card events on standard input into ledger writes. See ../README.md.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/gomodule/redigo/redis"
)

var fieldCounts = map[string]int{
	"authorize": 4, "increment": 4, "capture": 6, "refund": 6, "void": 3, "expire": 3,
}

// The event's ID is the request ID, so an event that is delivered twice takes effect once.
func buildCommand(event string) ([]string, error) {
	fields := strings.Fields(event)
	if len(fields) == 0 || len(fields) != fieldCounts[fields[0]] {
		return nil, fmt.Errorf("unknown event type or wrong field count: %s", event)
	}
	switch eventType, id := fields[0], fields[1]; eventType {
	case "authorize":
		return []string{"LEDGER.HOLD", id, fields[2], fields[3]}, nil
	case "increment":
		return []string{"LEDGER.ADJUSTHOLD", id, fields[2], fields[3]}, nil
	case "capture":
		holdID, merchant, amount, fee := fields[2], fields[3], fields[4], fields[5]
		return []string{"LEDGER.TRANSACTION", id, "CAPTURE", holdID, amount, "TO", merchant, "KEEP",
			"TRANSFER", merchant, "fees", fee}, nil
	case "refund":
		customer, merchant, amount, fee := fields[2], fields[3], fields[4], fields[5]
		return []string{"LEDGER.TRANSACTION", id, "TRANSFER", "fees", merchant, fee,
			"TRANSFER", merchant, customer, amount}, nil
	default: // void or expire
		return []string{"LEDGER.RELEASE", id, fields[2], "MEMO", eventType}, nil
	}
}

func main() {
	client := NewClient()
	scanner := bufio.NewScanner(os.Stdin)
	for scanner.Scan() {
		words, err := buildCommand(scanner.Text())
		if err != nil {
			log.Fatal(err)
		}
		reply, err := redis.Values(client.RunCommand(words))
		if err != nil {
			log.Fatal(err)
		}
		reply[1] = string(reply[1].([]byte))
		fmt.Println(reply...)
	}
	if err := scanner.Err(); err != nil {
		log.Fatal(err)
	}
}
