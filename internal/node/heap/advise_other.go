//go:build !linux

package heap

const useHugePages, useSmallPages, makeResident = 0, 0, 0

func advise(uintptr, int64, uintptr) {}
