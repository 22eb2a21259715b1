package main

import (
	"errors"
	"fmt"
	"log"
	"math/rand"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"
)

const (
	// Longer than proxy.request_timeout_ms, so that it fires only for a dead proxy.
	attemptTimeout = 10 * time.Second
	connectTimeout = time.Second
	retryTimeout   = time.Minute
	firstBackoff   = 10 * time.Millisecond
	maxBackoff     = time.Second
)

// Any other error reply would recur until the command, the credentials or the cluster changes.
var retryableReply = regexp.MustCompile(`^(TIMEOUT|OVERLOADED|NOSPACE|ERR max number of clients)`)

// The library's error for any other URL may quote its password.
var validURL = regexp.MustCompile(`^rediss?://(([\w.~!$&'()*+;=:@-]|%[0-9A-Fa-f]{2})*@)?` +
	`([\w.-]+|\[[0-9A-Fa-f:.]+\])(:\d+)?(/\d*)?(\?[^@]*)?$`)

// Client retries commands across the proxies in CIDREL_PROXIES, one command at a time.
type Client struct {
	urls       []string
	proxyIndex int
	random     *rand.Rand
	connection redis.Conn
}

// NewClient returns a Client that connects at its first command.
func NewClient() *Client {
	proxies, isSet := os.LookupEnv("CIDREL_PROXIES")
	if !isSet {
		proxies = "redis://127.0.0.1:7400"
	}
	urls := strings.Split(proxies, ",")
	for _, url := range urls {
		if !validURL.MatchString(url) {
			log.Fatal("CIDREL_PROXIES has a malformed URL; " +
				"percent-encode special characters in a password")
		}
	}
	random := rand.New(rand.NewSource(time.Now().UnixNano()))
	return &Client{urls: urls, proxyIndex: random.Intn(len(urls)), random: random}
}

// RunCommand sends the same words, and so the same request ID, until a reply is not an error.
// After an error the outcome is unknown: retry later with the same ID, or send REQUEST.CANCEL.
func (client *Client) RunCommand(words []string) (any, error) {
	deadline := time.Now().Add(retryTimeout)
	backoff := firstBackoff
	for {
		reply, err := client.runAttempt(words)
		if err == nil {
			return reply, nil
		}
		if client.connection != nil {
			client.connection.Close()
			client.connection = nil
		}
		var errorReply redis.Error
		isRetryable := !errors.As(err, &errorReply) || retryableReply.MatchString(err.Error())
		if !isRetryable || time.Now().After(deadline) {
			return nil, fmt.Errorf("the last attempt failed with: %w", err)
		}
		client.proxyIndex = (client.proxyIndex + 1) % len(client.urls)
		// Jitter keeps the clients of a failed proxy from retrying all at once.
		time.Sleep(time.Duration(client.random.Int63n(int64(backoff))))
		if backoff *= 2; backoff > maxBackoff {
			backoff = maxBackoff
		}
	}
}

func (client *Client) runAttempt(words []string) (any, error) {
	if client.connection == nil {
		connection, err := redis.DialURL(client.urls[client.proxyIndex],
			redis.DialConnectTimeout(connectTimeout), redis.DialReadTimeout(attemptTimeout),
			redis.DialWriteTimeout(attemptTimeout))
		if err != nil {
			return nil, err
		}
		client.connection = connection
	}
	arguments := redis.Args{}.AddFlat(words[1:])
	return client.connection.Do(words[0], arguments...)
}
