package dispatch
import ("fmt";"os";"time";"strings")
var zX = os.Getenv("ZX")
func x(s string) bool { return strings.Contains(zX,s) }
var zP = os.Getenv("ZP")!=""
func zp(d *Dispatcher, now time.Duration) { fmt.Println("P",now.Milliseconds(),d.planner.Trace()[2:],d.planner.Z()) }
func (d *Dispatcher) zt(now time.Duration, what string, a *attempt) {
 if zT { b:=a.builder; fmt.Printf("Z %d %s ids=%d n=%d %s from=%d kept=%v age=%d took=%d stage=%d f=%.2f w=%d pace=%.2f open=%d typ=%d bud=%.0f q=%v short=%v sb=%.2f\n", now.Milliseconds(), what, a.slice.First, a.slice.Len(), b.Name, a.from, a.kept!=nil,(now-a.collided).Milliseconds(), (now-a.given).Milliseconds(), a.seen.Stage, float64(a.seen.Bytes)/d.planner.Bytes(&a.plan), b.weight,b.pace,b.open,d.usual(a).Milliseconds(), d.copies.budget,d.planner.Queueing(),d.planner.Short(),d.planner.SharedBusy()) } }
var zT = os.Getenv("ZT")!=""
