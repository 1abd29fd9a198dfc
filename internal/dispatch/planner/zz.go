package planner
import ("fmt";"os";"strings")
var zX = os.Getenv("ZX")
func x(s string) bool { return strings.Contains(zX,s) }
func env(k string, d int) int { if v:=os.Getenv(k); v!="" { fmt.Sscan(v,&d) }; return d }
var za, zb = env("ZA",100), env("ZB",85)
