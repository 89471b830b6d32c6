// Package simulation tests the cluster's protocols in a deterministic discrete-event simulation.
//
// It runs the production state machines: packages coordinator, leader, scheduler and guard. The rest
// is modelled: the network, etcd, the stores, the ranks, and the code of packages agent and worker
// that calls those state machines. A change to the protocol in agent or worker must be repeated in
// agent_test.go, worker_test.go or steps_test.go.
//
// One seed determines a schedule: the cluster, the jobs, every delay and every fault. Faults and
// user requests stop after faultPeriod, and every job must then finish.
//
//	go test ./test/simulation                              a seeded part
//	go test ./test/simulation -schedules 100000 -timeout 0 the campaign
//	go test ./test/simulation -run LongOutages -outage-schedules 20000 -timeout 0
//	go test ./test/simulation -run Schedules -seed 42 -v   one schedule with its trace
//	go test ./test/simulation -run Broken -broken-builds   shows that the checks can fail
package simulation
