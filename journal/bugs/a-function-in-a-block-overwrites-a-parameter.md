# A function in a block overwrote a parameter

**Found by** running test262's `annexB`, which earlier runs had left out. 33 of its tests gave a wrong result in silence.

**How it showed.** In a CommonJS file of the old mode, `function (pay) { { function pay() {} } return pay }` returned the inner function. Inside `catch (pay)`, such a function replaced the caught value, and never reached the variable outside.

**Cause.** The bundler writes the old mode's rule as `let pay2 = function () {}; var pay = pay2`, whatever else has that name.

**Mend.** The build finds that assignment. It leaves a parameter alone, and sets the variable behind a caught value through a closure outside the `try`.

**Test.** "a function in a block of the old mode spares a parameter of its name, and passes a caught value".
