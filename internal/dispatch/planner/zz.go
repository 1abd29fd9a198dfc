package planner
import ("fmt";"os";"strings")
var zX = os.Getenv("ZX")
func x(s string) bool { return strings.Contains(zX,s) }
func (pl *Planner) Z() string {
 s:=fmt.Sprintf("delay=%d calm=%d ov=%v infl=%.2f ",pl.waits.provenDelay().Milliseconds(),pl.flow.calm.Milliseconds(),pl.ladder.overloaded,pl.inFlight.events/pl.rate)
 for i,m:=range pl.capacity.machines.all { if m.lagging>0 {s+=fmt.Sprintf("[%d lag=%d so=%v hu=%v send=%.2f]",i,m.lagging.Milliseconds(),m.standsOut,m.holdsUp,m.sending/pl.rate)} }
 return s
}
func env(k string, d int) int { if v:=os.Getenv(k); v!="" { fmt.Sscan(v,&d) }; return d }
var za, zb = env("ZA",30), env("ZB",85)
