# One dictionary's admin could give up the voters

**Found by** an independent tester (a model). Case: `one-dictionarys-admin-gives-up-the-voters`.

**How it showed.** A credential that was refused `give-up` did the same by `resume --after`, and another dictionary lost a version.

**Cause.** Only the name in the request was checked.

**Fix.** The first node stamps the request as limited, also inside `Forward`. The survivor refuses it.

**Test.** `CatalogServiceTest.theAdminOfSomeDictionariesGivesNoVoterUp`, `PermissionsTest.aResumeTellsWhetherItsCredentialIsLimitedThoughItIsPassedOn`.

**Cost.** A skippable field.
