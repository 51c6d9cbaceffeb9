package pause
import ("os";"time";"strconv")
func EnvD(name string, d time.Duration) time.Duration { if v, err := time.ParseDuration(os.Getenv(name)); err == nil { return v }; return d }
func EnvI(name string, d int) int { if v, err := strconv.Atoi(os.Getenv(name)); err == nil { return v }; return d }
