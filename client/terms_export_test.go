package client

var TermsOf = (*Payment).fingerprint
