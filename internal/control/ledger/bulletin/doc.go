// Package bulletin owns what the ledger tells users and nodes, and the rules on when it may: answers, the history, the
// menus, the orders and the site version.
package bulletin
