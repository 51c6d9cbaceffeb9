//go:build !unix

package main

func prepareProcess() {}
