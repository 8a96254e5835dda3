# Erasures by value leave four gaps beside 0.7.0

They are open, and none has a test. An independent tester (a model) showed each on real processes, with a control.

| What happens | Cause | In 0.7.0 alone |
|---|---|---|
| An erasure of 0.7.0 is repeated after the upgrade, and a restore that has the id in another spelling still decodes it. | The repeat finds the tombstone, so `EraseTask` sends no digests of the request, and a tombstone gives only that of its own bytes. | It decodes too. |
| A client of 0.7.0 imports another value under an erased code into an upgraded cluster. The `resume` erases that value. | Only the client checks (`imports/ErasedCodes`). | It is lost too. |
| After the original's `upgrade` and one erasure, a standby on 0.7.0 decodes nothing, and its `resume` exits with 3. | A list has format 7 as soon as its own cluster does, and `upgrade` doesn't look at the witness's other clusters. | No |
| After `upgrade`, once an id that a kind would respell is erased, 0.7.0's `backup` is refused. | That version's record has format 7. | No |

The changelog's steps avoid the last three. The first needs the digests of the request, which the client has in hand.
