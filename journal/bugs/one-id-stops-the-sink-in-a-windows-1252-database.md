# One id stopped the sink in a database that is not in UTF-8

**Found by** an independent test of the back office.

**How it showed.** In a Windows-1252 database, a record with the id "Łódź" ended the sink for every space, at each start.

**Cause.** The sink removes the row of a record that PostgreSQL refuses, and PostgreSQL refused the id in that `DELETE` too. The bounds of a copied range had the same fault. They were also compared in the database's order of bytes, in which € comes before é, so by reasoning a later page could remove the rows of an earlier one.

**Fix.** In such a database, the statements that remove rows compare the ids' bytes in UTF-8.

**Test.** [`TestIDsInADatabaseWithAnotherEncoding`](../../internal/ops/sink/settings_test.go).

**Cost.** In a database that is not in UTF-8, a removal reads all of its space's rows in the table. That was not measured.
