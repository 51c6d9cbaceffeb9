// Package holder has the commands of anyone who holds a key: keygen, address, send, pay, inbox, receive, balance,
// fate, recall and outbox, and a till's request, sale and refund.
package holder
